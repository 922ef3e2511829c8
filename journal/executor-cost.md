# What a transfer costs an executor

All figures are ours. Unless a line says otherwise the machine was busy with other work, so they are processor time under
contention, and good to about a tenth.

## Problem

At 40,000 transfers a second with shared signatures, alone on one machine, the 13 executors took 9.5 of its 32 cores:
18 µs a transfer each, of which 9.8 were on the one thread that applies. The starting design allowed 14, and we aimed for 9.
The p99 jumped from 410 ms to between 550 and 780 every five seconds, and reads had a p99 of 118 ms against a limit of 100.

## The work on each transfer

A loop outside the network ran blocks of 8,000 transfers over 2 million accounts, drawn as Zipf 1.0, from the plain pieces of
20-of-60 batches, twenty transfers to a signature. It leaves out the signature checks themselves. Every step gave the
same state roots, and no format changed. Times are microseconds a transfer.

| Step | Check pieces | Check batch | Apply | End the block | Bytes allocated |
|---|---|---|---|---|---|
| Before | 0.37 | 3.7 | 1.8 | 4.4 | 5,100 |
| Entries wait for the block's end; packed instructions; nodes gathered before hashing; no second hash of a held piece | 0.38 | 3.1 | 0.55 | 3.8 | 5,200 |
| Sixteen hashes at a time | 0.35 | 3.0 | 0.52 | 2.7 | 5,300 |
| Parity hashed as it is made, never held | 0.38 | 3.1 | 0.55 | 2.9 | 3,800 |
| Entries hashed in groups too; hashes copied as words | 0.40 | 3.1 | 0.56 | 2.5 | 3,800 |
| Each transaction parsed, checked and packed in one go | 0.35 | 2.5 | 0.55 | 2.4 | 3,800 |
| Lanes loaded from messages that are already padded | 0.34 | 2.4 | 0.51 | 2.1 | 3,800 |

That is 10.3 µs down to 5.4, and on the applying thread 6.6 down to 3.0. With `-XX:UseAVX=2` the lanes are not used, and
ending a block takes 3.6 where it took 4.3.

**A running block no longer touches the accounts.** It changes a dense array of balances and notes its entries. So the rules
meet few cache misses, and accounts can be proven, copied for a learner or checkpointed at any moment.

**A checked batch waits as one array** of about 115 bytes a transfer, not as twenty objects that the collector had to copy.
Collections went from 1.15 µs a transfer to 0.6.

**Sixteen hashes at a time.** A transfer costs about fifteen hashes of 58 to 101 bytes. Nanoseconds each:

| | The JDK, with the processor's SHA instructions | Lanes, AVX-512 | Lanes, AVX2 |
|---|---|---|---|
| A pair of nodes | 160 | 85 | 190 |
| Each 64 bytes of a long input | 48 | 42 | 93 |

So lanes take only the short inputs, and only once a rehearsal has seen them win and agree with the JDK. Five ways of
calling the JDK (one update or two, a copy first, eight digests in turn) came out alike.

## Waiting

**Checkpoints** caused the jump every five seconds: all executors run the same blocks, so all wrote and synced 20 MB at the same
moment, on the disk that storage was syncing to. Each period is now drawn at random.

**Reads** waited for the running block to end, and then for its seal. They are now answered at once under the latest seal,
if it is high enough for the reader. The last three blocks keep the tree nodes that they replaced, for 400 bytes a transfer.
A seal that is more than 250 ms overdue is not used, and the read waits as it did before.

## In a network

At 40,000 a second, shared. The rows differ in more than the executors, and only the first and last had the machine alone.

| Run | Each executor, µs a transfer | On the applying thread | Worst p99, reads' p99 |
|---|---|---|---|
| Before; 31/60/13, AVX-512 | 18.3 | 9.8 | 774 ms, 118 ms |
| After the table's third row; 31/60/13, 8 s of profile | 14.2 | 6.9 | the run was spoilt, see below |
| After its last row, and with faster links and signatures; 4/4/4, 8 s of profile | 12.3 | 6.0 | starved of processors |
| After its third row; 31/60/13, `-XX:UseAVX=2`, 30 s | 17.7 | not taken | 295 ms, 36 ms |

**We missed 9 µs.** Of the 12.3, the compilers still took 1.9 after a minute, and the collector 0.85 in the kernel. The rest was
2.0 to end blocks, 2.6 on the workers, 1.6 for links and messages, 0.95 for watches (each of four executors has three times
the share of one of thirteen), 0.6 to apply and 0.4 for pieces. In the last row the time that was freed went into a beat of
100 ms, with twice the batches and smaller blocks, which share fewer nodes of the tree.

## Memory

The id window used to be paced at 44,000 a second whatever the heap. It now gets what is left of the heap, a third to fill at
any rate and two thirds at the pace: with 2 million accounts, 48,000 a second in 2,400 MiB and 160,000 in 6,000.

On this virtual machine a collection of 5 ms sometimes took 100 to 600, and half of the collector's time was in the kernel,
clearing pages that were touched for the first time. One run, with another 104 nodes started beside it by mistake, fell
half a minute behind. Each time the heap grew, its young regions moved to fresh pages, so it now has its full size from the start.
Touching all of it at start would cure the rest, but costs every restart, and 31 GB on one machine. Not tried.

Offered 80,000 a second for 110 s, a small network saved all 8.8 million transfers. Its executors then held 1,400 MiB of heap
after a collection, had no full collection, and were at most 2,212 MB resident. That was with old regions collected from 30% of
the heap on. We kept the fixed threshold, at its default of 45%: an adapting one may use the whole heap, which with the rest
of the process is about 2.9 GB. A window at its very limit has not been run, and by these figures would leave almost no room.

## What failed

- We took the tree's cost to be mostly cache misses. Touching each pair before gathering it changed nothing, and with the
  gathering done, hashing was still two thirds of it.
- The first lanes were five to ten times slower than the JDK once the compiler had inlined them into their caller, where it ran
  out of budget and left the vectors as objects. The kernels are now called through handles that it cannot inline.
- Not holding the parity saved a third of the garbage and no time that we could measure.
- Two scenario tests refused the first versions. Reads were answered under a seal however long it had been overdue, and a
  checkpoint could come at a quarter of its period. We changed the code, not the tests.

## Not built

A tree of four children to a node would save about a microsecond on every processor (by counting), but the ledger would have
two shapes of tree, and every client would have to know both. Ending a block on several workers would cut about 10 ms of
waiting and no processor time.
