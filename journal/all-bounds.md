# All the bounds at once

**Problem.** Each bound on a node's memory had been tested alone, mostly in the simulator. Nobody had filled them together against real
heaps. The `flood` lie repeats its junk, and so does not even fill the id window.

## The trial

`scripts/fill-bounds` is not part of CI. This section has its first form, and [a later one](#with-a-full-register) its present form. It runs 4/4/4 real processes with the standard timing, 2 million
accounts and the index. Each executor has exactly the heap that `HeapRequirement` gives. It fails if an honest node dies, or if one of the
honest members' 50 payments and 50 reads a second has no answer in a minute.

- **Fourteen members** keep their lanes full of new ids of the widest kind, and each opens 100,000 accounts with eight keys. Every 40 s they
  release hoards of up to 44 full batches each. They ask without end for watches, old receipts, reads, lookups, feeds, roots, records, evidence,
  blocks and pieces. Each has twelve more connections that never read, and they fill their dispersers' queues in bursts.
- **One node of each layer lies.** The storage node floods, hoards and cuts void batches, the orderer is a slow leader, and the executor
  does nothing but ask for snapshots and old results.

At the standard capacity, on 20 busy cores, the executors ran only 35,000 a second while the register filled and 51,000 afterwards. Their main
thread, which also proves the reads, was 88% busy. So the trial uses a capacity of 40,000, with the heap that follows from it. **The standard
window of 21.5 million ids has not been filled on a running network.** `HeapCost` [measured it alone](id-window.md#the-heap-follows-from-genesis).

In a run of 350 s no honest node died, and all 35,000 honest calls were answered. Payments waited 234 ms at the median, 983 at p99 and 1,741
at most. Reads waited 5, 452 and 1,731.

| | Most that a full collection left, MiB | Limit | What was reached |
|---|---:|---:|---|
| Execution | 2,036 | 6,488 | 10.85 million ids, of the 12.3 million that the chain allows; 1.4 million records; 95 MiB unsent, and links closed for it |
| Storage | 107 | 384 | 54 MiB unsent |
| Ordering | 42 | 512 | 3,955 batches in the pool; 16 MiB unsent |

Executors and orderers had a full collection only at the end, while the attack went on, and orderers perhaps one more. No collection of any kind
left more than 3,124 MiB in an executor. Bursts of repeated transactions and the honest members' thin batches take some of the capacity. An
earlier run of 430 s, with three times as many bursts, reached 9.98 million ids and passed too; its longest waits were 2.2 s for a payment and 4.3 s for a read.

The register cannot be fuller, since the heap allows for 45 hostile members and there are 14. Watches, reads and dispersers' queues were
refused at their quotas, and holders deferred pieces. No gauge shows whether the queues for feeds, evidence and learners were full. The links of
storage nodes and orderers did not reach their limit. A member that overfills its links to the holders can no longer fill its lane.

## Later attacks

The trial has since gained the attacks behind B31, B41 to B47 and B57. The figures above are from before that.

- A stranger shows slow certificates to each honest node in turn, and the lying executor's port relays handshakes (`scripts/nemesis/siege.py`).
- The hostile members hang up 672 full connections together, on an orderer and an executor by turns. They send frames of 4 MiB that decode to far more, and ask for twice as many pieces.
- For the second half the lying orderer proposes padded junk, and answers followers late with such frames.
- The lying executor keeps a height pinned for 30 s at a time, and does not read its link to one honest executor. That one is paused for 600 blocks, so that it must take a snapshot. The report says whether it did.

It was run twice, for 240 s at a capacity of 3,000, on a machine that had three to five times more work than cores. No honest node died, and all 24,000 honest calls were answered each time.
In the second run the paused executor took its snapshot. Payments waited 1.9 s at the median and 24 s at most, and nothing shows how much of that was the machine. The first run's sampler failed, so it has no such figures of the nodes.

It was then run once for 350 s at the standard capacity of 70,000, and passed. Executors reached 9.8 million ids, of about 21.5 million, and 2.6 million records, and had 1,794 MiB live.
Payments waited 457 ms at the median and 10.1 s at most, and reads 19 ms and 9.3 s. The honest clients shared their process with the attackers.

## With a full register

The trial now takes over twenty minutes. First all 45 members fill their shares of the register, with accounts of eight keys and with active and ended holds. Then the hostile lanes alone fill the id window, and only then do the other attacks begin.
It fails unless the register is full and the window four fifths so. The honest members have a process of their own, and one more pays through a gateway with the shipped heap. There are four more attacks:

- The lying executor answers honest clients with frames of 4 MiB that decode to 80 MB, and sends more unasked (B45).
- The relay holds each caller's last flight back for up to 10 s, and in the second half relays handshakes between orderers (B42).
- The lying storage node is wiped and comes back honest, and must become `ready` while the lying orderer answers it with junk (B46).
- At the end one orderer is killed, and the liar votes for all but finality. After that run another orderer is restarted, the first comes back, and payments must go on (B44).

**On dbafd86d it passed,** for 350 s at a capacity of 20,000, on 32 cores with a load of 20 to 50. The register was full, and the window had 6,020,514 ids of 6,182,944. No honest process died, and the paused executor took a snapshot.
All 36,080 payments during the attacks were answered within 3.5 s, and all 1,100 after 2,012 views without finality within 25 s. Executors had at most 2,597 MiB live, storage nodes 54, orderers 55 and the gateway 27.

A run on 169ed080, at a load of over 200, had failed: it filled only 78% of the window, and too few views passed without finality. It answered every call, within 53 s.

Before that it was run twice, for as long and at that capacity, with a load of 70 to 190. **Both runs failed.** In neither did an honest process die.

| | First run | Second run |
|---|---|---|
| Records, of 6,050,047 | All | All |
| Ids, of 6,182,944 | 1,415,151 | 5,575,327 |
| An executor's live heap at the end of the attacks, of 13,256 MiB | 2,464 | 2,331; no collection left over 3,457 |
| A storage node's, of 384 | 87 | 47; no full collection left over 145 |
| An orderer's after the run without finality, of 512 | 50, after 233 views | 55, after 1,218 |
| The gateway's, of 1,024, and the heavy frames sent to all clients | 27, and 1,220 | 27, and 1,423 |
| The wiped storage node was `ready` after | 61 s | 160 s |
| Payments during the attacks | All 19,250 answered, within 19 s | All 36,080 answered, within 28 s |
| Payments in the 20 s after the run without finality | All 1,100 answered, within 24 s | **953 of 1,100 had no answer in 60 s** |

The first run had no time of its own for filling the window, and failed for not filling it. In the second the restarted orderers finalized again 20 s after the payments began, and the executors then took 14 to 29 s over 614 blocks.
Their main threads had between 3 and 31% of a core meanwhile. Both runs also demanded that the paused executor adopt a snapshot. It began one each time, but was quicker to run the blocks, so that is again only reported.

**Are the waits a bug?** In part. While the window filled, no payment took over 4 s. They took 9 to 28 s once the members asked for too much and an executor was paused, so that every seal needed both of the others.
Members' reads then took at least two fifths of those executors' main threads, in long runs, which is [B393](bugs/B393-reads-keep-the-thread.md). The rest cannot be told from the machine: the same threads waited for a processor for longer than they ran.
A shortened trial after that fix, which filled neither the register nor the window, answered every call: within 12 s during the attacks, and within 25 s after 595 views without finality.
Its paused executor stopped cleanly, as on a signal, in the second in which the shell that had started the trial ended. The signal's sender was not found.
**The standard window has still not been filled on a running network.**

## With seven executors

**On `16c4952f` the trial failed,** with 13,787 of 32,800 payments unanswered. It paused one of four executors while another lied, and since the echo, saving needs three. So it could not have passed on 0.3.0 either.
After the run without finality the gateway also gave no 200 to any of its 100 payments, within seconds. In a halt it refuses tokens at once, as its page says, and the trial's caller never repeated a request.

The trial now has seven executors, and that caller repeats within the same minute. [A second reader](replaced-tests.md#the-trial-of-all-bounds) checked the change.

**On `0f538e37` it then passed,** for 350 s at a capacity of 20,000, on 24 cores at a load near 80. The register was full, and the window had 6,171,010 ids of 6,182,944.
All 36,080 payments during the attacks were answered, within 2.5 s by the Java client and 7.5 s through the gateway. Reads took up to 15.6 s. After 1,108 views without finality, all 1,100 payments were answered within 17 s.
Executors had at most 2,748 MiB live, storage nodes 54, orderers 58 and the gateway 98. The paused executor ran the blocks, and took no snapshot.

## What was wrong

**A disperser kept refused transactions.** A submission's bytes stop counting against its member once they are checked, but one valid
transaction kept the whole submission alive for a receipt deadline. So 4 MiB of junk beside one transfer was limited only by the speed of the link.
One burst of a second left 167 MiB live in a heap of 208. A refused transaction is now let go at once, which
`DispersalTest.aValidTransactionDoesNotKeepTheInvalidOnesBesideItInMemory` guards.

**Heaps of 208 MiB were too small at full size.** The small network cannot show this, since these bounds grow with the committees.

An orderer keeps all the ids of an acknowledgement for as long as one of its batches has a place in the pool, because the signature covers
them all. We had counted the places, and not the ids. We filled a real `AcknowledgementPool` for 60 holders and 54 lanes, with every place
held by an acknowledgement of its own:

| Batches in an acknowledgement | 20 lying holders: 69,120 places | And 23 lanes that send each honest holder other batches: 128,000 places |
|---:|---:|---:|
| 64 | 259 MiB | 451 MiB |
| 32 | 149 MiB | 276 MiB |

The last column is more than can happen, since it lets no two honest holders name the same batch. The links add up to 100 MiB. One pass over the
fullest pool, which follows each final block, took 22 to 33 ms in code that was not yet warm.

A storage node's worst case is arithmetic, and was not measured:

| Part | MiB |
|---|---:|
| Links | 100 |
| Pieces of 23 lying lanes that come in one tick, and their copies in the write | 76 |
| The cache and healing | 24 |
| A disperser's queues, with one more submission and one that is partly checked for each of five members | 88 |
| A disperser's 32 batches under way, plain and coded | 64 |
| **Together** | **352** |

On a shared machine an orderer may now take 512 MiB and a storage node 384. Alone, each has always had 1 GB. Direct memory went from 64 MiB to the
256 that a node has alone, since the links may hold 96 in writes that nobody reads.

We did not tighten the pool. Any smaller budget for a holder's ids could be used up in an honest holder by lying lanes, and its acknowledgements
of honest batches would then be lost. Nor did we give 1 GB on a shared machine too: the serial collector lets garbage fill the whole
heap before it collects the old generation, so a node that is busy for long enough is resident at its limit.
