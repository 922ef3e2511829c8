# Separate machines

On one machine there is no network, one clock, and no real power cut. This is how we got a checked history from 34 machines, and what
it showed. [The figures from before the lanes](before-the-lanes.md#on-separate-machines) have the machines and the results. All figures here were measured.

## Choices

**A host's folder is a local network with fewer nodes in it.** So `up`, `down`, `status` and `node start` needed no second mechanism, only
the idea that a node may be elsewhere. A local network derives every key from one secret; a trial draws the nodes' keys from another and forgets it.

**The preferred dispersers are kept apart by trying creation times.** Their ranking follows from the hash of genesis, which covers the addresses, so they cannot be placed
afterwards. It matters: at 120,000 a second, a machine with one of them sent up to 96 MB/s.

**The load machines share nothing but a start time.** A coordinator would have been one more protocol. The hard part is the starting state: one machine's
reads must not see another's warm-up. So each undoes its own by a deadline, and then sends a transfer that is refused. Its block lies above every
machine's warm-up, and is that machine's floor. Each reads all balances at both ends, and the newest final reading comes after every outcome.

**Clocks.** The checker's real-time rule compares one member's receipt with another's send. Turning it off between machines would give up the check most likely to
catch a fork, and a stated bound would be a guess. So the bound is measured through the nodes' own clocks, and within a machine the rule stays exact.
It was 8 ms in the first run and 96 ms two hours later, so a bound measured once would have been wrong.

**Merging reads the shares twice,** so that the transfers and the checker's copy are never in memory together. 24 million took about 80 s.

## Every run

At 40,000 a second with a signature each, unless said otherwise. None had a violation or an unanswered transfer. A commit marked ~ was
rebased afterwards, and the nearest one is named.

| | Commit | Sites | What | Result |
|---|---|---|---|---|
| 1 | `59a6dbc` | 1 | rising to 100,000 | p99 about 240 ms at 40,000; worst p99 509 ms at 100,000 |
| 2 | `59a6dbc` | 3 | a site cut off, then without power, 30 s each | worst p99 1.48 s, when the cut healed. One other machine had broken links, and was replaced |
| 3 | `b896a1b` | 3 | all lose power, three times | **missed:** first saves after 10.5, 9.8 and 8.5 s, the last a trickle for 6 s more |
| 4 | ~`aa1a80a` | 3 | the same | first saves after 6.1 to 6.4 s, but **some members then crawled for 5 minutes** |
| 5 | ~`aa1a80a` | 1 | rising to 180,000 | 160,000 with a p99 of 443 ms |
| 6 | ~`3f8a114` | 1 | slow disks, wrong clocks, one-way partitions | worst p99 1.05 s |
| 7 | `560eaad` | 3 | all lose power, three times | 8.8, 8.6 and 8.1 s; nobody crawled |
| 8 | `9ea8653` | 3 | 10 minutes | worst p99 714 ms |
| 9 | `9ea8653` | 3 | all lose power, three times, straight after run 8 | 8.5, 8.4 and 9.0 s |
| 10 | `f6ca00b` | 3 | 10 minutes; a site cut off, then without power, 60 s each | worst p99 1.93 s |
| 11 | `f6ca00b` | 1 | 10 minutes, straight after run 10 | worst p99 466 ms |
| 12 | `f6ca00b` | 1 | rising to 180,000, shared signatures | 160,000 with a p99 of 647 ms |
| 13 | `cb2ce17` | 3 | 270 s; a site cut off, then without power, 40 s each | worst p99 1.89 s |

## What we learnt

**Wrong guesses.** We expected the 40 ms network to upset the timeouts, and 120,000 a second to need more dispersers. Neither happened. Three sites
did put the dispersers on the 200 ms beat, since a round trip looked like a strained machine. That waits 50 ms longer for a batch, and nearly halves the orderers' work.
The threshold was later raised from 25 to 55 ms for the sake of one machine, which is just where three sites lie. In run 13 the dispersers moved between the two beats:
11 views a second instead of 7, and a usual second's p99 of about 620 ms instead of 545. A beat that allowed for the round trip would serve both; it is not built.

**Starting is bound by processors, not by recovery.** In run 4, one machine spent about 12 CPU-seconds in its first 5 s or so, on class loading and the quick compiler above all. Between runs 3 and 4 the
nodes got a class cache and cheaper handshakes, and `up` stopped asking its nodes for their status while they start. We cannot say how much each gave, nor why runs 7 and 9 were 2 s slower
again; the machines' speed varied that much. Putting off the rehearsal of batch verification, about a quarter of the work once a node listens, is untried.

**The one real bug** was in [watches sent to an executor that is still loading](bugs/separate-machines.md). It needed a slow start, a
backlog and one executor nearer than the rest, and no test on one machine had all three.

**Still weak.** Losing two preferred dispersers across three sites takes nearly all of the 2 s allowed. Beyond the byte quota, members are not slowed alike: at 180,000 the median
stayed under a second while the worst member waited 14 to 19 s. And when many storage nodes return together they share one healing rate: in run 2, the 19 were
signing again within seconds, but still not `ready` after a minute.

## One machine for each node, with 0.3.0

[The questions](the-tail.md#the-drill-at-full-size-on-one-machine) were the drill, 150,000 a second, and a power cut. There were 111 virtual machines on four sites, 40 ms apart: orderers and holders of 2 cores,
nine dispersers of 4, and executors of 8 with AVX-512. Six of 8 cores sent the load, and one more took the three newcomers. Links were tunnels that used the machines' own cores, with no cap on their rate.
The hosts were shared: an executor lost from 0.1 to 3 cores to other guests. Five executors kept the index. Every transfer had its own signature and a payment key.

These are single runs of `0a50026a`, with the trial's scripts of the next commits. All saved every transfer, with no violation.

| Run | Result |
|---|---|
| The drill | None of 3,832,155 was late. The median was 438 ms, and the longest wait 1.7 s. The new epoch began 46 s after the charter was submitted |
| All lose power at 40,000 a second | First saves 16 s after the start, and the offered rate after 29 s. One executor was not `ready` at the end |
| 150,000 a second for 120 s, with one holder's machine lost | Median 449 ms, and no wait within reservations over 1.5 s for 113 s. Then a stall: worst p99 6.2 s. Two executors lagged to the end |

Two runs before them gave nothing. In one, `play-faults` never restarted a node whose fault had no duration. In the other the load machines missed their start.

**The stall was the heap's growth.** An executor began with half of its heap, and touched every page. When the id window had filled 60% of that, the collector added 2.5 GB and touched them inside a pause, for 0.8 to 2 s.
All executors hold the same data, so ten of them did it within 24 s, and two others were already behind. Now the heap starts whole. Touching the first half took about 2 s, so a start should take 2 s longer.
Touching nothing would start sooner, and move the cost into the first burst. We did not try that.

**After the power cut, executors were last.** Orderers were ready after 6 s. Two executors that we watched listened after 5 and 7 s, and were ready after 27 and 36. For most of that they had a quarter of a core busy, and waited for a cold disk.
We infer that this is the window of payment keys, which one thread rebuilds by small reads after the register and the ids. Reading the logs side by side is the next thing to try.

One question is left that only these machines answer: with the whole heap, does 150,000 a second hold for two minutes, and does the drill still pass with the bank's new rules in the executor?

Fresh machines of the same sizes ran `146fbaca` once each, with no violation.

| Run | Result |
|---|---|
| The drill | None of 3,832,155 was late. The median was 392 ms, and the longest wait 1.47 s |
| 150,000 a second for 120 s | Median 461 ms. Within reservations 63 in a million were late, against 34,591 before, and the longest wait was 2.3 s. Of all transfers, 14,764 in a million were late |

The longest pause of any executor fell from 2,009 ms to 188. **But the worst p99 rose from 6.2 to 7.4 s,** for member 0, which was beyond its reservation. So the heap was not the only cause, and we have not found the other.
Two executors again lagged to the end, and a quarter of the transfers went through members' own lanes.

## One machine for each node, with version 3

Ticks, batches and an executor's start have all changed since those runs. On 32 cores the 104 nodes carry about 40,000 a second, and no process there can lose unsynced writes. So three questions need more machines:

1. What limits 31/60/13 between 150,000 and 250,000 a second, with executors of 8 cores and round trips of 40 ms?
2. How soon is the offered 40,000 back after every machine loses power?
3. Do the drill and the worst attacks leave anybody late on real TCP with 0.1% loss, when no node takes processors from another?

The smallest answer is again one machine for each node, of the manual's least sizes.

There were 111 virtual machines with AVX-512, all 40 ms apart, of the same sizes as before. Five executors kept the index, and every transfer had its own signature and a payment key.
The hosts were shared, and some machines lost up to half of their processors' time. Links were tunnels with packets of 60,000 bytes, under BBR.

### The first runs

These are single runs. A *merged* one was checked whole, and had no violation. In the others one load machine did not begin, so the figures are from the other five's own counts, with five sixths of the load.

| Commit | Run | Result |
|---|---|---|
| `429a09eb` | 150,000 a second for 30 s, merged | Median 428 ms, worst p99 834 ms, none late. An executor took 2.9 cores |
| | 250,000 for 30 s, merged | 175 in a million late within reservations, and 88,963 in all. The busiest members waited 12 s. Two thirds of the batches went in own lanes |
| | The drill without `replace`, with 0.1% loss | No load machine ever had more than 0.7 s of its load waiting |
| | A power cut at 40,000, 15 s into the load | Executors were ready 7 to 9 s after the start, but for two starved ones. First saves came after 7.5 s, and the offered rate after 11.5 s |
| | Five attacks of 20 s, with 0.1% loss | One load machine's honest members waited at most 9.3, 3.8, 3.1, 1.2 and 2.3 s |
| `065e5291` | The same attacks, merged | 244,343 late in a million. The longest waits were 16, about 6, 2.1, 1.7 and 3.4 s |
| | 250,000 for 40 s | Three load machines missed the start, so only 131,000 ran |

The attacks were these, by liars who kept their seats:

1. Ten orderers stall, eleven members flood, and four executors withhold results.
2. Ten orderers stall and hide their blocks, and nineteen holders corrupt pieces.
3. Nineteen dispersers withhold, ten orderers lead slowly, and four executors answer late.
4. Nineteen dispersers flood, and ten orderers censor.
5. Fourteen members code wrongly, twenty dispersers hoard, ten orderers lead slowly, and four executors sign false roots.

**The simulator had flattered the attacks.** Beside ten liars a view needs all 21 honest orderers, and three of those had lost nearly half of their two cores. Honest views then missed the deadline one after another, and nothing became final for up to 4 s.
In the simulator every honest orderer is as quick as the next. `scripts/faults/slow-honest-orderers.csv` now plays that case.
Waiting longer for a block that has the voter's own vote ended those runs of failures. But in the next trial three or four blocks a second then carried only half of the honest load beside the flood.

**At 250,000 the executors had 2.5 of their 8 cores idle.** Applying a block, which one thread leads, took 0.72 s of each second on a quiet machine and 0.9 on a robbed one. Four executors lagged, which narrowed the spare.

**What went wrong with the trials themselves.** A reading of every balance ends only while no balance changes, so a slow load machine never finished once the others had begun to warm up. Each now waits as long again as its own reading took.
That made the lead of 55 s too short in the last run. We also once started a trial again from the same folders, and its nodes rightly took themselves for restored copies and refused to vote.

### After the changes to lanes, leaders and restarts

These are single runs of `250bfbf3` on fresh machines, all merged, with no violation and nothing unanswered.

| Run | Result |
|---|---|
| The drill without `replace`, with 0.1% loss | **None of 2,780,290 was late.** The median was 469 ms, and the longest wait 1.6 s |
| Six attacks in 156 s, with 0.1% loss | 222,822 late in a million |
| 250,000 a second for 120 s | **Only about 180,000 a second were saved** while the load lasted, and the longest wait was 128 s. The final balances were not read, so two checks were not made |
| A power cut at 40,000, 70 s into the load | Ten executors were ready 6 to 8 s after the start, and three only after 15 to 23. First saves came after 6 s, and the offered rate after 9. The rate then dipped, and stayed above it from 13 s |

| Attack | Late | Longest wait, s |
|---|---:|---:|
| The first of those above, for 20 s | 166,159 | 4.7 |
| `searched-bare-quorum-and-flood` | 46,699 | 6.9 |
| `searched-member-hoards` | 248 | 2.5 |
| `withhold-and-dawdle` | 5,174 | 2.9 |
| `forged-void-and-stall` | 2,332 | 2.9 |
| `searched-void-and-hoard` | 175,903 | 12.6 |

The last five were the simulator's worst for liars who keep their seats. Here the liars were always orderers 0 to 9, executors 0 to 3 and members 31 to 44, and the first file's delay became withheld results.

**At 250,000 overload still feeds itself.** These executors needed about 20 µs a transfer, and five of them lagged. Clients then took the ledger for troubled, and 85% of the transfers went in own lanes.
An executor applied up to 270,000 a second, of which a quarter were copies. The first run had carried about 238,000, so we feared that the code had become worse. But on these same machines `429a09eb` then saved only 162,000 a second in its first 45 s, against 180,000.
That is one pair, by the clients' own counts, and the old run was not merged. So the machines made the difference. The three clusters cost about 510 core-hours.

## With the final code

One machine cannot show what real links with losses do to a large block, and the simulator had flattered the attacks. So two questions need separate machines again:

1. Where do the seconds go in the six attacks above? A trace of every view should tell.
2. What do the attacks, the drill and the highest rate give on the final code, on the machines of the earlier runs?

### The trace

This is one merged run of `d710877b4` with [the fetch from all holders](withheld-batches.md) and a log of every view. The attacks were the six above, with the same liars, begun 25 s apart. It had no violation and nothing unanswered.
**99,102 in a million were late, and the longest wait was 6.5 s,** against 222,822 and 12.6 s on other machines before. The longest waits were 6.5, 4.3, 2.6, 1.8, 3.7 and 1.9 s, in the order of the table above.

Most of the late transfers were in the first attack, of stalling leaders and eleven flooding members. Honest leaders were quick there: they proposed within 50 ms, and their views took 160 to 300 ms.
But only three blocks a second had batches, each filled its certificate with 55 to 80 of them, and 400 to 700 waited. **So on real links the limit is the certificate's room,** as [we had feared](leaders-and-backlogs.md#what-is-left).

Two mistakes cost about 70 of this cluster's 133 core-hours. We first gave executors 16 GB, on which they rightly refused to start, and then waited ten minutes for a script that had failed.

### The figures

These are single merged runs of `7d555eddc`, on fresh machines of the usual sizes. Every transfer was answered, every check was made, and none found a violation. The attacks followed the drill on the same network.

| Run | Result |
|---|---|
| The drill without `replace`, with 0.1% loss | **None of 2,782,394 was late.** The median was 417 ms, and the longest wait 1.55 s. The site's 15 holders and the wiped executor were not yet `ready` when the load ended |
| The six attacks, with 0.1% loss | 123,106 late in a million, and a longest wait of 11.4 s |
| 250,000 a second for 120 s | **176,000 a second were saved** while the load lasted, and the longest wait was 123 s. As before, 85% of the transfers went in own lanes |

| Attack | Late | Longest wait, s |
|---|---:|---:|
| Ten orderers stall, eleven members flood, and four executors withhold results | 198,545 | 11.4 |
| `searched-bare-quorum-and-flood` | 1,689 | 2.5 |
| `searched-member-hoards` | 935 | 2.2 |
| `withhold-and-dawdle` | 23 | 2.1 |
| `forged-void-and-stall` | 18,301 | 4.2 |
| `searched-void-and-hoard` | 0 | 1.8 |

Four of the attacks now make few transfers late. **The first is worse than on `250bfbf3`:** its longest wait was 4.7 s there, 6.5 s in the trace, and 11.4 s now. Earlier commits had 9.3 and 16 s.
Each was one run on other machines, and this one began while nodes were still repairing after the drill. So we cannot say whether the code made it worse. `forged-void-and-stall` was longer in both new runs too, against 2.9 s.
The rate did not improve: the executors used under four of their eight cores, and clients still take a ledger that lags for a troubled one. The power cut was not repeated. This cluster cost about 140 core-hours.
