# Figures from before the lanes

These were measured on the design that [lanes](lanes.md) replaced, with four preferred dispersers, stand-ins and a collector of votes.
[Performance](../docs/performance.md) has today's. Misses are in bold.

## On one machine

104 processes and all 45 clients share one virtual machine with 32 processors. There are 2 million accounts, 500-byte
transactions, Zipf traffic and 55 s of warm-up. Every history went through the checker, and none had a violation.

By the largest of each layer below, the nodes take at most 58 GB of memory between them. The benchmark's own process has taken 5 to 25 GB.

**The table is not complete:** each load is to be run three times on the final code. Every run so far at full length is here, with
its commit. Machine A is an AMD EPYC with AVX-512, and B a slower one with AVX2 only. Signatures are shared unless it says *each*.

| Load | Figure | Target | Each run | On |
|---|---|---:|---:|---|
| 15,000/s, *each*, 5 minutes | worst p99, ms | 500 | 252 / 212 / 234 | B, dcff740 |
| | verified reads' p99, ms | 100 | 18 / 16 / 17 | |
| | CPU-seconds a million saved | | 1,156 / 1,107 / 1,145 | |
| 40,000/s, 2 minutes | worst p99, ms | 500 | 310 / 277 / 352 | B, dcff740 |
| | verified reads' p99, ms | 100 | 30 / 29 / 30 | |
| | CPU-seconds a million saved | | 465 / 456 / 462 | |
| | the busiest orderer sends, MB/s | 2 | 0.60 / 0.63 / 0.57 | |
| | worst p99, ms; CPU-seconds a million | 500 | 253; 438 | A, cb2ce17 |
| The same with 1,000-byte transactions, 1 minute | the busiest orderer sends, MB/s | within 10% | 0.61 / 0.55 / 0.62 | B, dcff740 |
| | worst p99, ms | | 677 / 555 / 408 | |
| 15,000/s for 12 minutes, two of them at 40,000/s | worst p99, ms | 500 | 297 / 338 | A, cb2ce17 / 0d9c9a7 |
| | the largest orderer, MB | 400 | 221 / 223 | |
| | the largest storage node, MB | 400 | 379 / 378 | |
| | the largest executor, MB | 3,000 | 2,115 / 2,132 | |
| 15,000/s; 10 ordering, 19 storage and 4 execution nodes crash for 60 s | worst p99, ms | 2,000 | 717 / 1,040 | A, cb2ce17 / 0d9c9a7 |
| | longest without a save, ms | 3,000 | 547 / 554 | |
| The same nodes pause | worst p99; longest without a save, ms | 2,000; 3,000 | 1,429; 583 | A, cb2ce17 |
| The same nodes lie: equivocate, withhold and sign false roots | worst p99, ms | 2,000 | **2,360 / 4,072** | A, cb2ce17 / 0d9c9a7 |
| | longest without a save, ms | 3,000 | 687 / 1,444 | |
| 40,000/s; the leader is killed, three times | longest without a save, ms | 1,000 | 173 / 210 / 151 | B, 3543c86 |
| | worst p99, ms | | 288 / 725 / 322 | |
| 80,000/s offered for 2 minutes | saved a second | 36,000 | 58,963 / 58,437 / 63,770 | B, 3543c86 |
| | the largest orderer, storage node and executor in any run, MB | bounded | 219, 383, 2,546 | |
| | the least saved by a member that was held back ÷ the most by any | | 0.65 / 0.69 / 0.60 | |
| | the least part of a member's offer that was saved in time, % | | 20 / 20 / 22 | |
| | saved a second | 36,000 | 67,599 | A, 3543c86 |
| 15,000/s; one member hands over 200,000 | done in, s | 10 | 4.9 / 6.9 / 4.8 | B, 3543c86 |
| | the others' worst p99, ms | 2,000 | 416 / 623 / 390 | |
| 15,000/s; 11 orderers pause for 30 s | saving again, s | 3 | 0.5 / 0.6 / 1.0 | B, 3543c86 |
| | the backlog gone, s | 30 | 10.9 / 9.5 / 10.4 | |
| Idle, with nobody reading metrics | the slowest lone transfer, ms | 250 | 68 / 52 / 102 | B, 3543c86 |
| | cores of all nodes | 2 | 1.18 / 1.03 / 1.15 | |

Commits cb2ce17 and 3543c86 are from before there were trades, and dcff740 from before the nodes served metrics.

```sh
scripts/harvest peak long crash pause lie --runs 1     # with no rows named, all of them, three times: over three hours
scripts/harvest --commands                             # the `granary bench` command of each row
scripts/plot timeline faults.svg bench-out/harvest/{crash,pause,lie}-1
```

The plots are of machine A at cb2ce17.

![Rate and latency through each kind of failure](../docs/plots/faults.svg)

The miss is worst in the first two seconds of the lies. A disperser that says "dispersed" and was not can be found out only by blocks that lack
the transfer, and the lies fill the shared processors, which makes those blocks late: see [the journal](failover.md). Two things
flattered these rows. Both have been removed since, and the rows have not been measured again:

- The failed storage nodes were the 19 that clients rank first, and clients' stand-ins are drawn from below the top third. An
  attacker would take the stand-ins too. In the simulator that costs up to 2.5 s.
- A restarted node ran at idle priority for 30 s, which needs `CAP_SYS_NICE`. Without that, 33 JVMs starting at once on the same
  machine cost 3.5 to 4.5 s in earlier trials.

At cb2ce17 the load ended 30 s after the nodes returned. It now goes on for 60 s.

![Memory through the 12 minutes](../docs/plots/memory.svg)

![Cores by layer](../docs/plots/cpu.svg)

![Time by stage](../docs/plots/stages.svg)

### Timed alternately

These ran in turn on a slower machine, an AMD EPYC of family 25 with AVX2 only. Each cell has the three runs.

| Load | Commit | Worst p99, ms | Median, ms | CPU-seconds a million |
|---|---|---:|---:|---:|
| 5,000/s, a signature each, 60 s | ed05e28, [the baseline](baseline.md) | 8,695 / 3,873 / 4,559 | 1,712 / 1,221 / 1,220 | 5,762 / 5,570 / 5,627 |
| | cb2ce17 | 248 / 208 / 257 | 117 / 117 / 117 | 2,464 / 2,462 / 2,460 |
| The same, 40 s, later | ed05e28 | 9,829 / 4,238 / 4,041 | 2,564 / 1,232 / 1,245 | 6,009 / 5,698 / 5,631 |
| | 88fbc7f | 204 / 198 / 204 | 125 / 119 / 119 | 2,788 / 2,580 / 2,561 |
| 40,000/s, shared, 45 s | 3543c86, before assets, holds, statements and metrics | 323 / 288 / 302 | 177 / 157 / 164 | 522 / 446 / 460 |
| | 88fbc7f, with them | 269 / 256 / 257 | 162 / 160 / 163 | 473 / 463 / 470 |
| 15,000/s, shared, with the lies for 15 s | 3543c86 | **4,162 / 3,332 / 3,429** | 745 / 539 / 605 | |
| | 0d9c9a7 | **3,351 / 3,267 / 3,093** | 572 / 326 / 532 | |
| 40,000/s, shared, 40 s | f1419ab, the first tuning | 24,563 / 25,335 / 7,546 | 8,824 / 10,093 / 2,751 | 877 / 890 / 709 |
| | 7c33da3 | 328 / **529** / 402 | 160 / 304 / 224 | 460 / 481 / 430 |
| The same, later | f6ca00b | 444 / 367 / 387 | 212 / 172 / 203 | |
| | the same with [a quicker beat](one-machine.md#the-second-tuning), as now | 323 / 406 / 429 | 166 / 183 / 192 | |

So trading costs the plain transfer 2% more CPU, by the medians, and no time. That is without [the index](../docs/statements.md) behind statements,
which `bench` turns on only with `--index`.

Most of the CPU at a low rate is the fixed cost of 40 batches and 10 blocks a second, which the ledger spends while it has
time to spare.

### Seen only in short trials

These ran on earlier commits, for less time than their targets ask, and mostly beside other work. They are not results.

| Load | Target | Seen |
|---|---|---|
| 40,000/s, a signature each | p99 1 s | 541 ms |
| 11 orderers are killed, timed from the command that starts them again | saving in 3 s | **3.0, 3.15 and 3.6 s**, of which about 2 s pass before they listen |
| Flooding dispersers with slow leaders | worst p99 2 s | **2.4 s** in the worst second |

Not run at all: latency against load up to saturation.

The trade-offs are in the journal: [lists or BLS](certificate-signatures.md),
[votes to all or to a collector](vote-collection.md), and [fat batches or thin](batch-size.md).

## On separate machines

34 virtual machines, all AMD EPYC (Zen 5) with AVX-512 and 4 GB a core: 13 of 6 cores with one executor each, 18 of 4 cores with four
to six ordering and storage nodes each, and 3 of 8 cores for the clients. They stand in three sites, of which one holds exactly 10 ordering,
19 storage and 4 execution nodes. There are 2 million accounts and 500-byte transactions, with a signature each unless said otherwise.
**No history had a violation, and every transfer of every run was saved.**

| At 40,000/s | Commit | p50 | Worst p99 | Target | |
|---|---|---:|---:|---|---|
| One site, 10 minutes | `f6ca00b` | 174 ms | **466 ms** | 500 ms | held, narrowly |
| Three sites (40 ms round trips, 5 ms jitter, 0.1% loss), 10 minutes | `9ea8653` | 415 ms | **714 ms** | 1 s | held |
| The same; the 33 nodes of one site are cut off for 60 s, and later lose power for 60 s | `f6ca00b` | 444 ms | **1.93 s**; longest gap 0.84 s | 2 s; 3 s | held, **with no slack** |
| The same after the beat's threshold was raised, for 270 s, with faults of 40 s | `cb2ce17` | 488 ms | **1.89 s**; longest gap 0.74 s | 2 s; 3 s | held, **with no slack** |
| Three sites; every node's machine loses power, three times | `9ea8653` | | first save **8.5, 8.4 and 9.0 s** after the command to start | 10 s | held, narrowly |
| One site; slow disks, wrong clocks, one-way partitions | just before `3f8a114` | 157 ms | **1.05 s** | the others keep their latency | held, but for a second or two at each blow |

![Rate and latency while a site fails, and while every machine loses power](../docs/plots/separate-faults.svg)

- **A site fails.** It held two of the four preferred dispersers. The worst second is the first, when their members find others.
  While the site was away, each second's p99 was mostly 0.7 to 1 s.
- **Power loss** drops whatever was not synced. The machines were off for 5 s, and the first cut came with a full id window. The first saves are
  a trickle: the full rate came 11 to 12 s after the command, and the backlog was gone about 10 s later. Most of that time is five JVMs starting on
  four cores. The first attempt at this row **missed** (10.5 s), and the second found [a bug](bugs/separate-machines.md).
- **Slow disks** were 20 operations and 5 MiB a second, for 40 s, under two shared machines and an executor. Then three machines' clocks were a minute
  off, and then three machines could not send, and three others not receive. Each fault struck a preferred disperser. The usual second's p99 stayed at 240 to
  255 ms. It reached 1.1 s when members had to leave a disperser, twice under the slow disks and once in each other fault.

**Rising load**, in one site. Steps last 30 s, and 60 s at 120,000. These are the usual second's median and the worst second's p99, over all members.

| Offered a second | 80,000 | 100,000 | 120,000 | 140,000 | 160,000 | 180,000 |
|---|---:|---:|---:|---:|---:|---:|
| A signature each (just before `aa1a80a`) | 174 / 338 ms | 186 / 658 ms | **199 / 349 ms** | 208 / 389 ms | 224 / 443 ms | 164,000 saved; p99 14 s |
| Shared signatures (`f6ca00b`) | 203 / 315 ms | 216 / 363 ms | **232 / 452 ms** | 245 / 442 ms | 253 / 647 ms | 154,000 saved; p99 19 s |

The aim was 120,000 with a p99 of 1 s. **The ceiling is 160,000 a second in both modes, and it is a quota:** storage admits 80 MB of batches a second
(`BackPressure`). At 120,000 an executor's machine used 1.5 to 2.5 cores, and a disperser's sent 80 to 95 MB/s, so the dispersers' links and the executors' one applying
thread (37 to 64% busy) would come next. No step filled the five-minute id window; a rate that lasts also needs [the heap for it](../docs/operations.md#sizing).

**What these figures do not show.** Each row is one run; [the journal](separate-machines.md) lists all of them. The machines' speeds differed by up to a
factor of two, and their traffic went through tunnels on their own cores. Packets were up to 60,000 bytes, so 0.1% loss struck bulk traffic far less often than it would
at 1,500. A sync took 2 to 3 ms. The clients' machines were never cut off. The checker allowed for the measured skew between their clocks, 8 to 96 ms.

To repeat it, list your hosts as in [the benchmark's guide](../docs/bench.md#on-several-machines). Delay, loss and faults are yours to add, with `tc netem` and the power switch.

```sh
./granary trial hosts.csv --out trial --accounts 2000000 --signing each
./granary up --dir HOST --data /data                  # on each host with nodes, and again after a power cut
./granary bench --dir LOAD --share 1/3 --start-at $START --rate 40000 --duration 600 --warmup 55 --out one     # and 2/3, 3/3
./granary merge --dir LOAD --out run one two three
# Rising load: --rate 80000 --duration 210 --burst 30:30:100000 --burst 60:60:120000 --burst 120:30:140000
#              --burst 150:30:160000 --burst 180:30:180000
```
