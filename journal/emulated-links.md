# Emulated links

## The problem

On one machine every link was instant and endless, so the failures that three sites showed could not be seen without hiring them.
`bench` needed a round trip and a rate for each of 104 nodes and 45 members, with no privilege, on a kernel that may lack netem.

## The options

Only the last was built. The others were ruled out by reasoning.

| | |
|---|---|
| Namespaces and queueing disciplines | They need privilege, and the members share one process. |
| A proxy for each host | It doubles the sockets and the system calls, which are already a quarter of a node's time. |
| Wrapping the `Network` port | It would hold messages above the real outboxes, which would then never fill. |
| A handler between TLS and the socket | The outboxes, TLS and the sockets stay real. Production code gains one hook. |

The sender's process applies its rate and its delay, and the receiver's applies its own rate. A slow receiver stops reading, and real TCP
carries that back to the sender, which is why the socket buffers are pinned. A node learns its conditions from one mapped word, so it
makes no system call for them. [The benchmark's page](../docs/bench.md#links) lists what is not emulated.

**A wrong guess.** The first version completed a write only while Netty called the channel writable. Netty counts what TLS has
taken until that very write completes, so every write over 64 KB waited for itself. `EmulatedLinkTest` found it.

## What was measured

All of it was on 32 cores that other work kept busy, and each run was made once unless said.

| | Plain | `40:200` |
|---|---:|---:|
| 60 ends in one JVM with the quick compiler, 101,000 messages of 200 bytes a second: cores, two runs | 5.1, 4.5 | 4.7, 4.6 |
| The same: mean time one way, ms | 0.9, 1.4 | 21.8, 21.9 |
| One end floods nine, and nine flood one: Mbit/s of messages, where 191 are left after headers | | 190, 190 |
| 31/60/13 at 15,000/s, 200,000 accounts, shared signing: median wait, ms | 256 | 499 |

The emulation's cost is lost in that noise. Three real sites with the same round trip had a median of 490 ms, though at 40,000/s.

## No privilege

A starting node used to run at idle priority for 30 s, which needs `CAP_SYS_NICE`. Benchmarks run as root had that, and the shipped
unit does not, so it is gone. Lowering a priority needs no privilege, but raising it again does. `disperser:0-18` also
[spared the clients' stand-ins](replaced-tests.md), and no longer does. A benchmark's nodes share its session, so Linux treats all
their threads alike and nothing is favoured.

## Starting everything at once

When all 104 nodes were killed for 10 s at 15,000/s, saving resumed about 24 s after the launch, on a quiet machine and still with
the idle priority. The target is 20 s. Three nodes' logs show them listening after 6 to 9 s, an orderer and a storage node ready
after 13 and 15 s, and an executor after 23 s. The machine is simply full. In another run, with links, the threads had used 470 s of processor by 22 s after the launch:

| | Processor seconds |
|---|---:|
| The quick compiler | 143 |
| Main threads: classes, genesis, keys, TLS's setup and opening the disk | 101 |
| The optimising compiler | 85 |
| Event loops | 68 |
| Executors' background threads | 19 |
| Handshake threads | about 10 |

So handshakes are not the cause, and nor is RocksDB, which took about 50 ms to open a storage node's 17 MB. One storage node alone
uses 2.1 s of processor before it listens, and its profile is flat.

| Tried on that node | Seconds before it listens | |
|---|---:|---|
| As it was, three runs | 1.98 to 2.17 | |
| One round of password hashing, not 10,000, in the key store that Netty builds in memory; three runs | 1.79 to 1.96 | kept |
| The JVM's usual compile thresholds | 1.81 | not kept: they are low so that the node is warm soon |
| No replay of the class cache's profiles | 2.23 | not kept |

**The target is not met, and the present figure is not known.** The one run since the idle priority went had about 12 cores, and took
nearly a minute. What is left to try is less compiling: most methods of a storage or ordering node are probably compiled twice, first with profiling that
nothing uses.
