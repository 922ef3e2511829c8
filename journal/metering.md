# Metering what peers ask for

## The problem

A reading of the code found three requests that were cheap to send, dear to answer, and charged wrongly or not at all.
Going through every message found others. Most limits were also set for each peer, so fourteen hostile members got fourteen
times what had been judged bearable for one.

## What was found

Each was measured first, by a test that then failed. All but the last ran in the simulator, which has five members, so
"members" means four. The simulator counts bytes and messages truly, but work takes no time in proportion to its size there.

| What a peer did | Before | Now | Test |
|---|---|---|---|
| Four storage nodes each sent ten headers a second that claimed a full batch and brought one byte | An honest disperser had 41 of 60 full batches signed | All 60 | `FloodingTest` |
| A member watched 64 old ids of one block of 90,000 results (5.1 MB) | 333 MB read: the block once for each id, and once more | The block is read at most three times (asserted with 6,000 results) | `CostlyRequestsTest` |
| Members watched old ids without end | 2.4 GB read in about a second | Under 200 MB, on one thread, and another member is answered within 200 ms | the same |
| Members asked an executor 400 times in 100 ms for evidence of 2 MiB | All 400 were read and sent, on the main thread | Under 12 in a second, read in the background | the same |
| Members sent lookups without end | 33,872 answered in a second. At the 24 µs that [one may take](bugs/third-review.md), that is four fifths of the main thread | At most 10,500 | the same |
| Members watched 1,024 recent results again and again | 1,024,000 proofs in a second, on the main thread | At most 573,000 in the first second, bursts included | the same |
| One executor asked for large chunks without end | An honest learner got 21 small chunks in 2 s | Over 100 | the same |
| A member with 64 connections asked an orderer for the chain | Another member waited 4.3 s for its answer | Under 50 ms | `ServingTest` |
| Twenty storage nodes asked an orderer for the chain | 309 MB in a second, encoded on the thread that votes | At most 80 | the same |
| A member sent dear messages over 24 connections, on real sockets | 24 were handled between two of the node's own events | At most 3 | `LinkLimitsTest` |

The figures under "Now" are what the tests assert. Three more charges were too low, by reading alone, and have no test of their
own. A bridge of headers was charged for its headers, although whole blocks are read for it. A feed was charged by its entries,
although each may need a page of its own. A page of accounts was charged by its size, however far it had to be wound back.

## What was chosen

Three small classes in `protocol.limit` replace the executors' allowances for each tick, the teacher's budget and the orderers'
budget. `SharedRate` gives each peer a `TokenBucket`, and splits one rate among the buckets that are not full. `FairScheduler`
queues jobs behind such a rate. Tasks read through a `MeteredDisk`, so the charge is what was read and no estimate.

| Option | Why not |
|---|---|
| A rate for each peer | The total grows with the number of attackers. A rate that is safe times 34 is too slow for an honest peer that is alone |
| One bucket for all, with a fair queue before it | A modest peer waits until the last greedy peer's debt is paid. An executor at the tip would wait for every megabyte sent to a liar |
| Charging an estimate beforehand | The cost of an old id is not known until the index has been read, and a wrong estimate was the cause of several of these |
| Storing results in pages, so that one receipt reads little | It is the better cure for old ids, but it changes the data on disk. An honest member that asks for receipts scattered over full blocks now gets about nine a second from each executor (computed) |

A shared rate can be overdrawn by one job for each peer, so jobs are bounded as well. The work for old ids stops after 4 MiB of
searching and 4 MiB of proving, and puts the rest back.

## A wrong guess: one turn for all nodes

The links first gave all nodes together one turn, as they now give all members. Two small networks then ran side by side, before
and after the change, on twelve cores of a machine that was overloaded several times over. The mean time to disperse a batch rose
from 102 to 441 ms in one run, and from 71 to 111 ms in another. The nodes' links carry the ledger's own work, and they had lost
their weight against everything else. So each node keeps a turn of its own, and [a flood from faulty nodes](../SECURITY.md#what-a-message-can-cost)
still slows its receiver.

With that undone, the same comparison was run twice more at 8,000 transfers a second, with a load average over 200 on 32 cores.
Dispersal took 31 and 42 ms, against 28 and 45 before the change. The median wait for a transfer was 608 and 893 ms, against 541
and 876. The median read was slower: 45 and 147 ms, against 33 and 83. On so busy a machine these show only that nothing collapsed.

## Not measured

The rates were chosen from the costs in earlier journals and from what honest load needs. None has been run at full size, or with
fourteen hostile members on real machines.
