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

## First steps: cheaper restarts

These commits [fetch in bulk](bulk-fetching.md), [start executors sooner](executor-start.md), [compile once](compile-once.md), [defer acknowledgements](deferred-acknowledgements.md) and have [patient clients](patient-clients.md).

The table is of `463bff44`: one run for each column, after a warm-up of 45 s, on another machine with only AVX2. The limits are as above.

| | Calm | Every node restarts in 72 s | The limit (estimated) |
|---|---|---|---|
| **The wait:** typical; slowest 1% | 496 ms; 1.8 s | 17 s; 72 s | 0.25 s; 0.3 s |
| Late in a million | 2,137 | 979,417 | 0 |
| Cores of the nodes; of the clients | 20.1; 2.8 | 26.3; 2.3 | 7 calm, and 9 with restarts; 1 |
| **Phases,** ms, as above. The restarts have only means | | | |
| The client has no room to send | 11 | 6,615 | 0 |
| The client signs | 4 | 11 | 0.05 |
| A holder checks and syncs its piece | 10; 50; 9 / 10 / 11 | 21 | 3 |
| From a certificate to its finalized block | 287; 500; 141 / 143 / 143 | 1,842 | 70 |
| From the block to its execution | 71; 250; 59 / 60 / 61 | 3,367 | 5 |
| Of that, fetching a batch that was not forwarded | 56; 100; 18 / 40 / 40 | 1,114 | 40 |
| Of that, applying the block | 25; 100; 22 / 23 / 23 | 137 | 2 |
| **From a kill until ready,** s: half / 90% / last | | | |
| Orderers | | 11 / 13 / 14 | 2 |
| Holders | | **66 / 68 / 70** | 2 |
| Executors | | 33 / 43 / 44 | 5 |
| **A node's loop,** % of the time: running (in the kernel) / queued / asleep | | | |
| Orderers | 12 (2) / 19 / 69 | | |
| Holders | 5 (1) / 9 / 86 | | |
| Executors | 22 (3) / 21 / 57 | | |
| **The machine,** %: computing; kernel; idle for the disk; idle | 60; 10; 1; 28 | 84; 9; 0; 6 | |
| Cores: loops; workers; disk threads; collectors | 10.3; 6.9; 1.3; 0.2 | 9.5; 5.3; 0.8; 0.7 | |
| Cores: compiling; starting | 0.8; 0 | **6.8; 1.8** | |
| Threads queued for a core, on average | 28 | 129 | |
| A sync, ms: orderer; holder; executor | 4; 6; 6 | 4; 6; 7 | |
| MB/s sent; written | 184; 83 | 174; 62 | |

The nodes' means begin at the fifth second, and the first figure at time 0. Their gap in the calm run's ordering shows that its slowest seconds were the first.

### Every run against `d21de96e`

Each pair ran by turns on one machine with only AVX2, with the probe on. No run had a violation or an unanswered transfer. **Only the liars ran three times:** six whole drills take 45 minutes, which we did not have.
The burst was held for 30 s, and not for five minutes. A star marks a run from which the host withheld over 80 CPU seconds, which favours the other.

| | `d21de96e` | New | Its commit |
|---|---|---|---|
| The whole drill: late in a million | 999,418* | 846,565 | `382fd315` |
| Over 5 s | 3,688,108* | 2,351,882 | |
| Median; longest, s | 55; 184* | 12.6; 142 | |
| Late in `restart`; `slow`; `site` | 1,167,972; 391,751; 708,381 | 1,133,919; 391,751; 706,600 | |
| Late in `wipe`; `replace` | 375,494; 1,049,487 | 235,549; 660,436 | |
| Six liars: late in a million | 491,321*; 319,633; 298,700 | 513,593*; 313,630; 276,381 | `a7d6d457` |
| Their median, s | 1.95*; 1.46; 1.39 | 2.06*; 1.30; 1.22 | |
| Their longest, s | 14.5*; 11.3; 9.0 | 15.9*; 7.6; 7.0 | |
| The burst: worst p99, s | 25.8 | 23.7 | `382fd315` |
| Its late in a million; median, s | 699,467; 3.4 | 488,621; 1.9 | |
| At 100 a second: cores of orderers, holders and executors | 6.0, 4.3, 2.9 | 5.0, 4.1, 2.8 | `382fd315` |
| In all, by the benchmark's count; median, ms | 13.4; 145 | 12.2; 143 | |

The host withheld 593 CPU seconds from the old drill, 5% of what it used, and 7 from the new one. `a7d6d457` has neither deferred acknowledgements nor patient clients.
The idle cores of `d21de96e` were 15.6 on the first machine, so the gain of 1.2 is less than the difference between machines. It is nearly all in the orderers' loops, where we expected it.

The restarts alone ran on four machines, and mostly not by turns:

| Commit | Late in a million | Median; longest, s |
|---|---|---|
| `d21de96e` | 989,553; 989,298; 992,016* | 42, 31, 43*; 95, 86, 96* |
| `a7d6d457` | 921,237 | 6.9; 63 |
| `ba5f8bec`, with deferred acknowledgements | 977,702 | 8.4; 70 |
| `463bff44`, with patient clients too | 979,417 | 17.2; 75 |

[Compiling once](compile-once.md#at-full-size) has five more, and [patient clients](patient-clients.md#results) two at 6,000 a second and the other calm run.

### What then stood in the way

The collapse is shallower: the saved rate no longer falls to nothing. But every target is missed, and the late count has hardly moved.

- **The fixed cost leaves no room.** The nodes take 12 cores at 100 a second, six times the measured floor of 2, and nodes and clients take 23 at 15,000. With about a tenth of the machine idle even when it is overloaded, some six cores are left for faults.
- **The restarts need more than that, whatever the load.** Compiling and starting alone take 8.6 cores, and repair about one. At only 6,000 a second they still filled the machine, and 897,000 in a million were late. A new orderer or holder spends 4.7 CPU seconds on those two, and an executor 10.6.
- **Executors are out for 33 s each,** so six of the 13 are missing at once. They still make 160,000 to 300,000 single requests for pieces in a run. A holder is ready later than before, after 66 s against 55.
- **Overload feeds itself.** In the restarts and under the liars, 87 to 100% of the transfers go in members' own lanes, in five to twenty times as many batches as the dispersers cut.
- **A backlog does not end for everybody.** In the whole drill the median was back at 3 s by the 170th second, while some transfers waited until after the load had ended. We suspect the busiest member, whose rate is near its reservation, but did not check.
- **In the burst the executors are the limit.** Their workers took 7.9 cores on average, and the ledger saved 31,000 a second before and after.

## The profile that guided the next steps

This is `ce8b353f`, sampled with async-profiler for 20 s in a few processes of each layer. The figures are milliseconds of CPU a second in one process, calm, and in brackets under the six liars.

| | In all | Loop | Workers | Disk | The largest items |
|---|---:|---:|---:|---:|---|
| Orderer | 128 (196) | 93 (155) | 23 | 9 | The kernel 33, the rules about 21, checking votes and certificates 15. Under the liars, acknowledgements 27 and giving places 17 |
| Holder that does not disperse | 65 (135) | 47 (109) | 3 | 11 | The kernel 19, taking pieces 9. Under the liars, sending 24 and decoding 9 |
| Executor | 738 (779) | 236 | 413 | 31 | Signatures 222, applying blocks 69, decoding batches 44, the register's tree 38 |
| All clients | 2,926 (3,400) | 1,375 | 1,277 | | The kernel 1,038, signing about 600, checking seals 196 |

One run showed that processors were not the whole cause. At only 2,000 a second, with 30% of the machine idle, we restarted a quarter of the orderers and holders three times. 329,378 in a million were late, and half of the transfers went in members' own lanes.

## Following the bottleneck

Each row is one run with only AVX2, after a warm-up of 30 or 45 s. Most are of trial merges of the commit that is named with work that landed soon after. **The host's noise is as large as most gains,** so each row says how many CPU seconds it withheld.

| Code | Run | Withheld | Late in a million | Median; longest, s | In own lanes |
|---|---|---:|---:|---|---:|
| `ce8b353f` | Calm, 40 ms | 89 | 0 | 0.50; 1.5 | 0% |
| | Liars | 5 | 408,699 | 1.6; 11 | 74% |
| | Restarts | 12 | 993,280 | 15; 74 | 100% |
| `321e5b29`, with chosen forwarders and backlogs acknowledged apart | Liars | 193 | 621,264 | 2.8; 22 | 82% |
| `7a5f0562`, with promised parcels and collected votes | Calm, 40 ms | 251 | 478,643 | 1.9; 9.6 | 98% |
| | Liars | 178 | 381,956 | 1.3; 11 | 93% |
| | Restarts | 829 | 1,000,000 | 35; 87 | 94% |
| `c9dedf95`: fewer lanes at light load | Liars | 510 | 306,243 | 1.1; 8.8 | 94% |
| | Restarts | 428 | 953,545 | 13; 76 | 80% |
| | A quarter restarted thrice, at 2,000 | 612 | 409,477 | 1.3; 21 | 77% |
| `d8bd3a69` and `77078176`: shared lanes ordered oldest first, and open while executors catch up | Liars | 107 | 47,604 | 0.50; 3.9 | 0% |
| | Restarts | 290 | 723,605 | 25; 73 | 45% |
| That, with [executors first](executors-first.md) | Restarts | 14 | 598,230 | 3.0; 38 | 40% |
| `1379cc1d` and `53b0fe84`, with executors first | Liars | 10 | 417 | 0.43; 2.1 | 4% |
| | Restarts | 7 | 404,583 | 1.7; 31 | 29% |

Cheaper messages and signatures hardly moved the late count by themselves. **It fell when members stayed with the shared dispersers.** Before that, a few slow seconds put every member in its own lane, and they stayed there even with a fifth of the machine idle.
One trial merge failed to start at full size, twice. We had not kept its error, and it did not recur.

## `6271d901` against `d21de96e`

No run had a violation or an unanswered transfer. The runs of `0cf72f8c` were by turns with `d21de96e` on one machine. `6271d901` ran on another, where only the liars and the idle cores were by turns.
A star marks a run from which the host withheld over 800 CPU seconds. It withheld at most 38 from the others.

| | `d21de96e` | `0cf72f8c` | `6271d901` |
|---|---|---|---|
| The drill: late in a million | 984,480 | 458,263 | 305,816 |
| Over 5 s | 3,248,757 | 474,917 | 392,012 |
| Median; longest, s | 33.8; 164 | 1.9; 75 | 1.3; 46 |
| Late in `restart`; `slow`; `site` | 1,155,162; 391,751; 708,381 | 683,404; 326,724; 416,823 | 327,898; 338,689; 311,036 |
| Late in `wipe`; `replace` | 375,494; 1,007,097 | 66,501; 199,938 | 37,273; 115,166 |
| Six liars: late in a million | 998,489*; 433,552; 367,326 | | 672,008*; 13,564; 28,214 |
| Their median, s | 6.4*; 1.8; 1.5 | | 4.7*; 0.45; 0.45 |
| Their longest, s | 33*; 11; 11 | | 20*; 2.6; 3.8 |
| The burst, for 50 s: late in a million | 762,118 | 8,294 | 145,361 |
| Its worst p99, s | 41.2 | 3.3 | 13.3 |
| Cores at 100 a second; median, ms | 13.5; 145 | 7.5; 103 | |
| The same after a warm-up of 20 s | 16.2; 149 | | 8.7; 103 |

The new liars also submit junk to every disperser. In the burst of `6271d901` a holder's sync took 24 ms, against 11 in that of `0cf72f8c`. **We do not know whether the disk or the code made it worse.**
The drill's late counts are of transfers within their members' reservations.

| The whole drill | `d21de96e` | `6271d901` |
|---|---|---|
| Cores of orderers; holders; executors; clients | 5.5; 10.6; 10.3; 2.4 | 4.1; 8.7; 10.9; 2.8 |
| Threads queued for a core | 126 | 87 |
| Mean ms: no room to send; ordering; from a block to its execution | 28,221; 1,669; 6,551 | 1,551; 869; 1,439 |
| Half are ready after a kill, s: orderers; holders; executors | 13; 58; 52 | 9; 46; 18 |
| Transfers in own lanes, millions | 3.8 | 1.6 |

### What stood in the way of `6271d901`

All four targets were still missed.

- **Restarts still take 9 cores** for compiling and starting, and [no option of the JVM helps](executors-first.md#what-did-not-help). The median holds near 1 s for the first 36 s of them, and then rises to 8 s.
- **The drill's bursts begin on the restarts' backlog.** The longest waits stay over 20 s until about the 180th second, while the median is near 1 s. We suspect the busiest member, but did not check.
- **Under the liars, executors fetch what was not forwarded:** over 7,000 batches, summed over the executors, while holders send 67 MB/s of pieces in bulk. The late transfers come in one or two bouts of a few seconds.
- **A busy host undoes the gain.** With a sixth of the processors' time withheld, nearly all transfers went in own lanes again.
- **The idle cores are 7.5, against a floor of 2:** 2.9 for orderers, 2.2 for holders and 2.1 for executors, by the probe's count.

## Ending the collapse

Each row is one run with only AVX2, after a warm-up of 25 to 55 s. The burst was held for 20 to 40 s. Only the restarts have delay on their links. No run had an unanswered transfer or a violation.
The rows of one commit ran on one machine. Most had the probe on, and those with a dagger async-profiler too.

| Code | Run | Withheld, CPU s | Late in a million | Median; longest, s | In own lanes |
|---|---|---:|---:|---|---:|
| `429a09eb` | Burst† | 990 | 956,324 | 33; 71 | 83% |
| | Restarts | 1,906 | 1,000,000 | 73; 121 | 88% |
| `0cf72f8c`, on that machine | Burst | 101 | 478,998 | 1.9; 29 | 99% |
| `10a02084` | Liars† | 692 | 872,278 | 8.3; 26 | 91% |
| | Restarts | 651 | 1,000,000 | 30; 70 | 92% |
| `191d9b86`: members stay with the dispersers, which send hints | Restarts | 340 | 961,378 | 12; 67 | 15% |
| | Burst† | 12 | 0 | 0.48; 1.9 | 0% |
| | Liars | 17 | 81,843 | 0.50; 4.5 | 0% |
| `897562f7`: cheaper starts | Liars†, for 12 s of 35 | 14 | 164,682 | 0.49; 4.5 | 1% |
| | Restarts | 1 | 2,132 | 0.97; 2.8 | 0% |
| | Liars in every layer, at 5,000 | 1 | 69,214 | 0.60; 3.3 | 2% |
| `2f5aa50c` | Liars, for 12 s of 35 | 518 | 918,631 | 6.3; 24 | 29% |
| | Burst | 12 | 3,754 | 0.42; 2.9 | 1% |
| `2367b4a3` | Burst | 18 | 0 | 0.56; 1.5 | 0% |
| | Liars | 4 | 26,311 | 0.51; 3.0 | 1% |

We had asked whether the code or the disk made the burst of `6271d901` worse than that of `0cf72f8c`. The host spoilt the pair, so **that is still not shown.** But `0cf72f8c` collapsed too, with a worst p99 of 29 s, so its 3.3 s was a good run and not the rule.

**The collapse was in ordering, with 7 to 15% of the machine idle.** Once members were in their own lanes, a view cost an orderer's loop 43 ms, and the loop was queued six times as long as it ran. So there were 2.3 views a second, which kept the members in their own lanes.
The busiest member fared worst, as we had suspected: its median rose to 30 s while the others' stayed at 2.3 s.

**The restarts are near a cliff.** An executor is killed every 5.5 s, and nine of the 13 must answer. In the good run they were ready after 15 s. In runs where they needed over 20 s, the waits ran away.

### Priorities did not help

We guessed that the queued loops needed only priority, and set each thread's from outside. None of this was kept.

| The restarts, with | Code | Withheld | Late in a million | Half of the executors ready, s |
|---|---|---:|---:|---:|
| All loops and disk threads first | `10a02084` | 1,605 | 679,059 | not recorded |
| Compilers and executors' workers only when a core is idle (`SCHED_IDLE`) | `2943eb12` | 154 | 771,155 | 44 |
| Those at nice 5 or 10, and loops at 0 | `2943eb12` | 4 | 477,404 | 29 |
| Orderers' loops and clients before executors | `897562f7` | 3 | 594,508 | 29 |
| The usual priorities, on that machine | `897562f7` | 1 | 2,132 | 15 |

Priority for orderers cut their time-outs to 26, and cost far more at the executors. At 32,000 a second on `2943eb12`, five policies by turns all gave 3 to 5.6 blocks a second while the host was quiet, and that run never left its collapse.
The benchmark's own process pauses for 30 to 400 ms, every 4 to 12 s. `-XX:MaxTenuringThreshold=1`, which the two runs of `2367b4a3` had, did not cure that.

### Profiles

These are milliseconds of CPU a second in one process. The first column is the burst on `191d9b86`, and the second 4/4/4 at 150,000 a second on `897562f7`.

| | 40,000 at full size | 150,000 at 4/4/4 | The largest items, in each |
|---|---:|---:|---|
| Executor | 1,034 | 3,154 | Signatures 300 and 1,020; decoding and parsing 167 and 366; executing 165 and 630; the loop 203 and 453 |
| Disperser | 276 | 1,382 | Signatures and claims 89 and 523; the loop 115 and 378 |
| Orderer | 79 | | The loop 58 |
| All clients | 3,348 | 8,226 | Signing and keys 1,615 and 4,559; loops 1,019 and 1,569; collecting 55 and 624 |

That run of 4/4/4 carried about 140,000 a second for 18 s, and then fell behind. It saved 132,000 a second in all, with a worst p99 of 15.5 s, and 15% of the machine idle. The slowest syncs took up to 500 ms.
An earlier one, on `10a02084` with 1,392 CPU seconds withheld, saved 91,000. **The target of 220,000 is missed,** and we had no machine with AVX-512 and made no run among 20 million accounts.

## `250bfbf3` against `d21de96e`

These ran in this order on one machine with only AVX2, after the standard warm-up. No run had a violation or an unanswered transfer.
Time ran out before the third run of `d21de96e` under the liars, and before its drill and burst. So **only two pairs ran by turns, and the host spoilt one.**

| Code | Run | Withheld, CPU s | Late in a million | Over 5 s | Median; worst p99; longest, s | In own lanes |
|---|---|---:|---:|---:|---|---:|
| New | Six liars | 2,061 | 892,850 | 471,260 | 17; 41; 41 | 13% |
| Old | Six liars | 1,776 | 1,000,000 | 523,799 | 19; 47; 47 | 99% |
| New | The whole drill | 126 | 237,324 | 119,171 | 1.25; 20; 20 | 3% |
| New | Six liars | 51 | 89,710 | 0 | 0.53; 3.8; 3.8 | 0% |
| Old | Six liars | 33 | 341,421 | 43,028 | 1.5; 10.5; 11 | 86% |
| New | The burst, for 50 s | 81 | 41,577 | 5,221 | 0.44; 5.4; 5.6 | 0% |
| New | Six liars | 6 | 52,853 | 0 | 0.50; 3.2; 3.5 | 2% |

| The drill's part | `restart` | `slow` | `site` | `wipe` | `replace` |
|---|---:|---:|---:|---:|---:|
| Late | 163,603 | 290,292 | 336,450 | 6,030 | 80,593 |
| Longest, s | 5.5 | 18.8 | 17.9 | 4.5 | 4.0 |

At 100 a second, one pair ran on another machine, after a warm-up of 20 s. `ed606dee` took 13.9 cores with a median of 154 ms, while 211 CPU seconds were withheld. `d21de96e` took 18.7 with 178 ms, and 40 withheld.
`6271d901` had taken 8.7 on a quiet host. We suspect the host, but **have not shown that the idle cost did not rise.**

Two results are worse than earlier commits' in the section above: the burst, and the liars, against 26,311 on `2367b4a3`. Those were single runs on other machines, and the burst there was shorter. We do not know whether the code is the cause.

### What stood in the way of `250bfbf3`

All four targets were still missed.

- **Views stop at a change of load.** When the liars begin, and at the burst's step, an orderer's view stood still for 0.5 to 1.5 s while execution kept up. Nearly all late transfers of the quiet runs that we followed by the second were in those few seconds. We did not find what the views wait for.
- **The drill's bursts have most of its late transfers,** in `slow` and `site`. The ledger saved only 23,000 to 27,000 a second in the first 16 s. Member 0's median rose to 18 s, and the others' to 3.
- **The restarts leave no slack.** The median is 1 to 1.5 s, with about four blocks a second, so a little noise makes many late. Compiling and starting still take nearly 8 cores.
- **Flooders make executors fetch.** On `191d9b86` they made 62,000 bulk requests in 40 s, and holders sent 69 MB/s for them. Holders' loops take twice the cores that they take in the burst.
- **A busy host still undoes the gain,** though members now stay with the dispersers.

## Onsets and bursts

All of these ran once, on 32 AMD EPYC cores with only AVX2. No run had a violation or an unanswered transfer. Rows with the same letter ran on one machine.

| | Code | Run | Withheld, CPU s | Late in a million | Median; longest, s | In own lanes |
|---|---|---|---:|---:|---|---:|
| A | `dae879ec` | `slow` and `site` | 56 | 674,757 | 3.5; 20 | 14% |
| A | `2367b4a3` | Six liars | 14 | 16,784 | 0.54; 2.6 | 0% |
| A | `dae879ec` | Six liars | 10 | 120,967 | 0.56; 4.9 | 3% |
| B | `c368e5e9` without `42a44096` | Six liars | 128 | 186,613 | 0.64; 5.5 | 1% |
| B | `c368e5e9` without `5116fc60` | Six liars | 6 | 6,621 | 0.46; 2.5 | 0% |
| B | `c368e5e9`, with Shenandoah for the clients | 34,000 a second for 120 s | 3 | 0 | 0.35; 1.6 | 0% |
| C | A draft of the wide windows | `slow` and `site` | 68 | 721,332 | 3.7; 17 | 13% |
| C | `5a9e3cb1`, with Shenandoah for the clients | Six liars | 36 | 224,637 | 0.56; 6.6 | 9% |
| D | A draft of the fixes for a flood's onset | Six liars | 21 | 2,513 | 0.44; 2.4 | 0% |
| D | The same, with orderers' loops at nice 0 | Six liars | 36 | 9,806 | 0.51; 2.7 | 1% |
| E | `fc8872ed`, which has both | Six liars | 247 | 137,731 | 0.74; 6.9 | 5% |
| E | `e02f701e`, with more counters | `restart`, `slow` and `site` | 75 | 251,128 | 1.5; 21 | 5% |
| E | `fc8872ed` | The burst, for 30 s | 96 | 266,546 | 1.0; 9.3 | 0% |
| F | `fc8872ed` | The burst, for 30 s | 9 | 34,623 | 0.84; 3.1 | 2% |
| F | The same without [the half pace](half-pace.md) | The burst, for 30 s | 3 | 81,537 | 1.1; 5.8 | 0% |

- **The idle cost had not risen.** On machine A, `6271d901` took 9.6 cores and `dae879ec` 9.5. The 13.9 was the host's doing.
- **The liars probably had got worse, with `5116fc60`.** Since `2367b4a3`, three runs without it had 7,000 to 26,000 late in a million, and five with it 53,000 to 225,000, the worst two with a busy host or another collector. Only one run isolates it, and we found no mechanism. It stays, and the fixes for the onset were not timed without it.
- **Shenandoah's generational mode ends the pauses of the benchmark's process,** which are 40 to 430 ms with G1. None was over 30 ms. But the process took 3.9 cores instead of 2.9, and 9 GB instead of 5.4, or 31 GB without a soft limit. It was not kept, and ZGC was not tried.
- **Short slices of the scheduler change nothing.** An orderer's loop runs a tenth of the time in the drill, and is queued for half. So we gave loops slices of 100 or 500 µs, which let them run sooner without a larger share.
  In windows of 10 s by turns at 34,000 a second, every policy gave 5 blocks a second and a median of 0.32 to 0.38 s, after the first window. The half pace set that rate, so the trial says little about a worse crowd.
- **The nodes' collectors were a wrong guess** for the stalls of a second or two in the middle of the liars' runs. Those are spikes of work, in which the idle share falls from 30% to 9%. A holder's collections take 26 ms on average, and 2% of its time.

## Now: `7d555edd` against `d21de96e`

These ran in this order on one machine with only AVX2, after the standard warm-up and with the probe on. The burst was held for 30 s. No run had a violation or an unanswered transfer.

| Code | Run | Withheld, CPU s | Late in a million | Over 5 s | Median; worst p99; longest, s | In own lanes |
|---|---|---:|---:|---:|---|---:|
| New | The whole drill | 64 | 197,880 | 138,044 | 1.23; 19.2; 19.4 | 5% |
| Old | Six liars | 1 | 353,323 | 68,790 | 1.50; 11.7; 11.9 | 87% |
| New | Six liars | 1 | 1,045 | 0 | 0.40; 2.18; 2.28 | 0% |
| New | The burst | 2 | 0 | 0 | 0.33; 0.925; 0.99 | 0% |
| Old | The burst | 0 | 364,209 | 228,907 | 1.63; 20.3; 20.4 | 72% |
| Old | Six liars | 1 | 274,703 | 21,061 | 1.29; 6.9; 7.0 | 87% |
| New | Six liars | 1 | 26,426 | 0 | 0.43; 3.00; 3.08 | 1% |
| New | The burst | 1 | 0 | 0 | 0.37; 0.975; 1.04 | 0% |
| Old | The burst | 1 | 627,606 | 348,835 | 2.50; 23.4; 23.6 | 74% |
| Old | Six liars | 1 | 309,894 | 44,938 | 1.39; 8.1; 8.2 | 87% |
| New | Six liars | 1 | 893 | 0 | 0.42; 2.19; 2.29 | 0% |
| New | The burst | 1 | 0 | 0 | 0.35; 1.084; 1.20 | 0% |
| Old | The burst | 1 | 690,953 | 362,143 | 2.95; 22.6; 22.9 | 75% |

| The drill's part | `restart` | `slow` | `site` | `wipe` | `replace` |
|---|---:|---:|---:|---:|---:|
| Late | 114,014 | 224,157 | 383,188 | 0 | 9,854 |
| Longest, s | 4.5 | 18.9 | 17.2 | 1.5 | 2.5 |

The old code's drill was not repeated. Before the step, at 15,000 a second, the new code's median was between 0.1 and 0.2 s. Its orderers received 3.9 to 4.8 MB/s of acknowledgements over the burst's run, and the old code's 30.

The rest ran by turns on another machine, with `e2a26cae` as the new code. Between it and `7d555edd` lie changes to clients' lanes, holders' quotas and executors' fetching.

| | Old | New |
|---|---|---|
| Cores at 100 a second, after a warm-up of 20 s | 16.3; 16.1; 16.0 | 9.3; 9.1; 9.0 |
| Its median, ms | 158; 148; 153 | 108; 105; 105 |
| Withheld, CPU s | 54; 7; 3 | 7; 7; 1 |
| Against `ed05e28`, at 5,000 a second on 4/4/4: median, ms | 122; 125; 122 | 98; 96; 96 |
| Its worst p99, ms | 211; 215; 210 | 158; 158; 157 |
| Its nodes' cores | 4.2; 4.3; 4.3 | 2.6; 2.4; 2.4 |
| One pair of the ways in: reads a second; their p99 beside bulks, ms | 8,073; 277 | 48,740; 273 |
| Those bulks, a second | 24,885 | 32,506 |
| `pay` of 1 row; 4,800; 240,000, s | 1.46; 3.23; 17.22 | 1.43; 2.44; 8.98 |

That pair was `scripts/measure-payers reads commands --capacity 300000 --rows 240000 --warmup 12 --seconds 5`, so its ledger was cold.

## How far each layer is from its roofline

The floor of a tick was measured with a JVM that has only the necessary messages, signatures and syncs. The executor's floors are estimates.

| | `d21de96e` | Now | Floor | Times the floor |
|---|---:|---:|---:|---:|
| An orderer's tick at 100 a second, ms of CPU | 21.6 | 10.3 | 2.1 | 4.9 |
| A holder's | 8.7 | 4.5 | 1.4 | 3.2 |
| An executor's, a third of it still compiling | 32 | 25 | 4 | 6.3 |
| An executor's CPU for a transfer in the burst's run, with its ticks, µs | 36 | 26, with AVX2 | 9, with AVX-512 | 2.9 |

## What stands in the way

The drill, the liars and the idle cores miss their targets. The burst met its 1 s in two runs of three, but was held for 30 s and not for five minutes.

- **The drill's bursts have 83% of its late transfers.** The ledger saves 25,000 to 31,000 a second in their first 24 s, while restarted holders still catch up. Member 0's median rises to 17 s, and the others' to 3.4. The wide windows did not end that, though they do in the simulator.
- **Loops wait for processors while 15% of the machine is idle.** We suspect that work comes in waves, since all the nodes of a layer get each batch or block at once. No priority or slice has helped.
- **The restarts leave no slack.** Their median is 1.1 to 1.6 s. Compiling and starting take 4 cores over the whole drill.
- **The liars' onset still takes about 2 s,** and has nearly all of their late transfers.
- **An idle ledger still makes ten blocks a second.** That costs three cores in each layer.
- **A busy host still undoes much of the gain.**
