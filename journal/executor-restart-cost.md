# What a restart costs an executor

In the drill's restarts an executor needed 33 s to return, and spent about 25 CPU seconds more than a warm one. This follows [an executor's start](executor-start.md). **The target of 5 s is missed.**

All real times are from four cores that other work also used, with `-XX:UseAVX=2`. They are single runs unless a range is given.

## Where it goes

One executor of 4/4/4 was killed at 5,000 transfers a second, among 2 million accounts. These are its CPU seconds in the next 35, in which it did not reach the tip.

| | Before | What has changed |
|---|---:|---|
| Compiling | 5.8 | The hash lanes' 0.6 is gone. The compilers go on, and take 15 in the first 90 s |
| Restoring the ledger | 3.9 | About a tenth less, and less of it on one thread |
| The loop and the workers, in cold code | 3.4 | Signatures are cheaper, and there is less to replay |
| Warming up the hash lanes | 1.8 | [Gone](hashing-in-groups.md) |
| The main thread, until it listens | 1.4 | |
| Warming up the signatures | 0.7 | |
| Reading the index's buffer back | 0.5 | |

## Restoring

`StartCost` restored 2 million accounts and a million ids and keys, from a warm disk, in a new JVM each time. The CPU time includes the compilers'.

| | Seconds | CPU seconds |
|---|---:|---:|
| Before | 1.7, 2.0 | 5.0, 5.7 |
| Hashing in groups, and the table of accounts filled part by part | 1.5, 1.8, 2.3 | 4.2, 5.0, 5.1 |
| Also the founding accounts decoded on all cores | 1.5, 1.6, 1.7 | 4.7, 4.8, 5.1 |

The last step saves no CPU time, where we had expected half a second: code that is still being profiled runs more slowly on several cores. It was kept because it took the one thread's part from 0.7 s to 0.15,
and a crowded machine gives each thread a fifth of a core.

## Replaying

A checkpoint was due after 32 to 48 blocks. Under overload a block comes every 250 ms, so a restart replayed five seconds of load on average, and fetched their batches again.
A busy ledger's checkpoint is now also due after 3.2 to 4.8 s of its own time. By counting, that saves 45,000 transfers of replay in the drill, or about one CPU second. It was not measured.

## Compiling less did not pay

Executors of one network restarted together, each with other options. The figures are CPU seconds since the start, and include the load's own work.

| Options | The compilers, after 70 to 95 s | In all | Afterwards |
|---|---:|---:|---|
| As now, in four races | 12.6, 10.9, 15.9, 15.3 | 36, 33, 51, 46 | |
| The cache's decisions are followed, but for the hot packages | 9.1, 9.3 | 31, 31 | Loop and workers 6% dearer |
| That, and only those packages are optimised | 7.5, 9.0 | 30, 34 | A quarter of the time is in quickly compiled code: about 10% dearer |
| Links, streams and following the chain are never optimised | 12.9, 13.1 in the last two races | 49, 45 | The loop 4 to 9% dearer |
| That, with less inlining and fewer loop passes | 12.6 in the last | 46 | No better |
| That, with no speculation | 13.0 in the last | 47 | No better |

So each saves up to five seconds once, and gives them back within four minutes. The burst needs the steady speed more. None landed.

## Why catching up is slow on a crowded machine

This is reasoning from [the figures at full size](where-the-time-goes.md), and was not tested. A block is applied by one thread, and finished by the loop. In the restarts a thread runs for a sixth of the time that it wants to, so applying took 137 ms where it
takes 25, and blocks came every 250. An executor therefore gains on the chain by less than a second in each, and an outage of 15 s takes as long again to make up. The window of fetches would allow more.
Cheaper work helps in proportion. Only a machine with idle time, or a higher priority, would give 5 s.

Echoes do not wait for any of that, since the block log runs while the ledger loads. What the laggards held up was ordering: its spare went by the ninth fastest executor.

## A wiped executor

It builds the ledger of genesis before it asks for a snapshot, which wastes 3 CPU seconds, because state sync runs only beside a ledger. Checking the snapshot's pages took 0.5 s, and one peer's serving under 0.2. That was left as it is.

## The tick

At 100 transfers a second an executor of 4/4/4 spent 15 to 20 ms a tick. Its profile is flat: 38% is sockets, TLS and decoding, 10% reads and their tips, 11% the disk and the mark, and 8% signatures.
Echoes were repeated four times a second even while blocks flowed, which at full size was 130 of 285 echoes in a tick of 200 ms. They are now repeated only after two ticks without a block.

## Cheaper steps

One executor of 4/4/4 was killed at 3,000 transfers a second, among 2 million accounts, on four full cores with AVX2. These are CPU seconds from one profile of each.

| | Before | After |
|---|---:|---:|
| The founding leaves. A plain account is copied into its leaf without being decoded | 1.5 | 0.6 |
| All of restoring the ledger | 3.9 | 2.3 |
| Reloading the index's buffer, which no longer reads the results | 0.8 | 0.4 |

A wiped executor's genesis is cheaper by the same first row. It still builds it before it asks for a snapshot.

`StartCost` restored 2 million accounts and 12 million ids and keys from a cold disk on four cores in 5.2 and 5.1 s, against 5.8 and 7.4, by turns. With 20 million accounts it took 9.3 s in one run, and 11.8 under the profiler. Neither figure has the JVM's own start of about 2 s, and no run on eight cores was made.
The keys still wait for the whole register, although they need only its leaves. Half of the processor time that is left with 2 million is RocksDB's reading and checksums.

**The heap is touched after the start.** `AlwaysPreTouch` ran before the first line of Java, for 1 to 3 s. `HeapPages` now has Linux populate the heap's mapping from a thread of its own.
Our first version began at once, and gained nothing: the first thread got a third of its usual time meanwhile, and the node listened no sooner. We infer that it waited for the lock on the process's mappings, which each call holds.
So the thread now waits until the node is ready. Writing to each page from Java would avoid that lock, but would crash the process if the collector had just given a region back.

**The target of 5 s is still missed.** In the drill on a quiet host, with the first version and with other work, half of the executors were ready after 15 s. On a busier host that took 22 s, and of the first 24 compiling took 11 CPU seconds and the backlog in cold code 14.
A start also opens its database three times, of which one could go, for 0.2 to 0.3 s. Replaying without checking signatures again, or taking the peers' changes in place of the backlog, would save more, but each executor would no longer check everything.
