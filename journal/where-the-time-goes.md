# Where the time goes

The main job is to settle a transfer, until its client holds an outcome that it has verified. These are runs of `scripts/main-job --profile` at 31/60/13, on one virtual machine of 32 AMD EPYC cores with **only AVX2.**
The load is 15,000 keyed transfers a second among 2 million accounts, on links with a round trip of 40 ms. Every answer was checked, and none was wrong. A "machine" below is a node's process. Everything is measured, except what is marked as estimated.

## Before: `d21de96e`

The calm column is one run of 35 s. The restarts are the drill's first part: the first of three runs for the phases, and the third for the threads, because the probe missed samples in the first two.

| | Calm | Every node restarts in 72 s | The limit (estimated) |
|---|---|---|---|
| **The wait:** typical; slowest 1% | 649 ms; 2.4 s | 42 s; 92 s | 0.25 s; 0.3 s |
| Late in a million | 28,006 | 989,553 | 0 |
| Cores of the nodes; of the clients | 21.5; 3.4 | 27.2; 1.9 | 7 calm, and 9 with restarts; 1 |
| **Phases,** ms: mean; bound of the slowest 1%; and the nodes' own means: half / 90% / last | | | |
| The client has no room to send | 11 | 14,989 | 0 |
| The client signs | 6 | 107 | 0.05 |
| A holder checks and syncs its piece | 13; 50; 13 / 14 / 15 | 29; 500; 44 / 66 / 101 | 3 |
| From a certificate to its finalized block | 273; 500; 218 / 219 / 221 | 2,767; over 10,000; 4,062 / 5,518 / 6,946 | 70 |
| From the block to its execution | 98; 250; 77 / 82 / 83 | 4,263; over 10,000; 11,105 / 18,191 / 18,197 | 5 |
| Of that, fetching a batch that was not forwarded | 28; 250; 34 / 43 / 60 | 1,236; 5,000; 1,590 / 2,105 / 2,506 | 40 |
| Of that, applying the block | 31; 250; 30 / 32 / 34 | 146; 2,500; 285 / 354 / 359 | 2 |
| Ticks, links and retries, which no stage times (the rest of the median) | about 250 | about 20,000 | 170 |
| **From a kill until ready,** s: half / 90% / last | | | |
| Orderers | | 16 / 18 / 24 | 2 |
| Holders | | 55 / 62 / 64 | 2 |
| Executors | | 49 / 57 / 61 | 5 |
| **A node's loop,** % of the time: running (in the kernel) / queued for a core / asleep | | | |
| Orderers | 12 (2) / 30 / 58 | 10 (1) / 60 / 30 | |
| Holders | 7 (1) / 21 / 72 | 8 (1) / 52 / 40 | |
| Executors | 21 (3) / 37 / 42 | 11 (1) / 58 / 31 | |
| **The machine,** %: computing; kernel; idle for the disk; idle | 68; 10; 1; 21 | 83; 10; 0; 5 | |
| Cores: loops; workers; disk threads; collectors | 11.2; 6.7; 1.4; 0.5 | 9.6; 5.4; 0.6; 0.7 | |
| Cores: compiling; starting | 1.2; 0 | **7.5; 2.2** | |
| Threads queued for a core, on average | 48 | 153 | |
| A sync, ms: orderer; holder; executor | 4; 7; 6 | 5; 8; 9 | |
| MB/s sent; written | 242; 88 | 173; 55 | |

The nodes' histograms begin anew at a restart, so in that column they cover only each node's second life, which was the slower one. The means cover the whole run. The histograms have coarse buckets, hence the bounds.
The kernel's share is the upper bound of sending and of the disk together. Encryption and encoding count as computing. The loops' shares in the restarts are of the second run.

**How the limit was counted.** A transfer makes nine trips of 20 ms: to the disperser, the holders and the leader, the proposal, two rounds of votes, to the executors, among them, and to the client.
It waits half a tick of 100 ms for its batch, and passes four syncs and some computing, 20 ms in all. That is 250 ms, and the slowest wait a whole tick.
For the cores, a JVM that did only a tick's necessary messages, signatures and syncs was measured at 2 cores for 104 nodes, with AVX-512. A transfer needs about 9 µs on each of 13 executors there, which is 1.8 cores, and we allow as much for coding, hashing and sending its pieces.
This processor took 1.3 times as long at 100 a second, which makes 7 cores. A start cannot cost less than the JVM's second, and an executor's reloading about five more: 2 cores over the 72 s.

**Why the last were last.** No node was slower than its peers: in the calm run the last is within a tenth of the median, but for fetching. They all wait for the same thing, a core. A loop is queued two to six times as long as it runs,
and a transfer passes through eight loops in turn. The disk is never the cause.

- **Calm,** a fifth of the machine is idle while 48 threads queue, because each step of a tick wakes a whole layer at once.
- **In the restarts** the machine is full. A start needs 2 CPU seconds before it listens, and gets them in 7 to 13 s. The waits pass the clients' deadline at once, so 94% of the transfers went in members' own lanes, in eight times as many batches.
- **The longest waits are for a quorum of executors.** One is killed every 5.5 s and needs 50 s to return, so about nine of the 13 are out at once. From the 48th second to the 72nd almost nothing was saved.

So the machines are busy, and each must be given less to do. [Compiling once](compile-once.md) is one part of that.

## Other runs of `d21de96e` on that machine

| Run | Late in a million | Median; p99; longest, ms | Nodes' cores |
|---|---:|---|---:|
| 100 a second, with no delay on the links | 0 | 149; 236; 301 | 15.6 |
| 15,000 calm, with no delay, while the host withheld 109 CPU seconds | 412,050 | 1,721; 10,776; 12,094 | 22.7 |
| Six lying members | 401,943 | 1,599; 9,672; 10,866 | 23.8 |
| The restarts, second run | 989,298 | 30,650; 82,363; 86,134 | 27.0 |
| The restarts, third run, on a second such machine | 992,016 | 43,299; 92,260; 95,955 | 26.5 |

In the first five runs the probe asked each node for its first page of metrics during the load, which costs about 7 CPU seconds in all. It now does that in the warm-up.
