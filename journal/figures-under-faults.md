# Figures under faults, from several commits

These runs were made while the lanes were built and tuned. They are of many commits, most had founding accounts in the old table, and none kept the index.
[Performance](../docs/performance.md) has the figures for the accounts that members have, all from one commit.

The number that matters is the **worst p99**: the 99th percentile of the wait from due to a verified receipt, for the
worst-served member in its worst 10 s. Misses are in bold.

## On one machine

104 processes and all 45 clients share one virtual machine, a Xeon with 32 processors and AVX-512. There are 2 million accounts, 500-byte
transactions, Zipf traffic, shared signatures and at least 35 s of warm-up. No history that was checked had a violation.
**Each row is one short run**, in which a fault lasts 15 to 30 s, and no node has any privilege. By the largest of each layer, the nodes take
55 to 95 GB of memory between them. The benchmark's own process takes 5 to 25 GB, and far more with a long backlog.

| Load | Figure | Target | Measured | Commit |
|---|---|---:|---:|---|
| 40,000/s | median; worst p99 | 500 ms | 195 ms; **515 ms** in the first 10 s, then 355 and 301 | caa2c76 |
| | CPU-seconds a million saved | 495 | 482 | |
| | the busiest orderer sends | 2 MB/s | 0.33 MB/s | |
| The same with `--dispersers 0` | median; worst p99; CPU-seconds | | 292 ms; 543 ms; 518 | a6d7bd4 |
| 15,000/s; a third of each layer equivocates, withholds and signs false roots | worst p99 | 2 s | 0.82 s | caa2c76 |
| The dispersers withhold, 10 leaders are slow, 4 executors are stale | | 2 s | 1.73 s | |
| The dispersers flood, and 10 orderers censor | | 2 s | **2.27 s** | |
| The dispersers hoard, and 10 leaders stall | | 2 s | 1.38 s | |
| 14 members flood | | 2 s | 1.24 s | |
| A third of each layer pauses; and wakes | | 2 s | 1.07 s; 1.84 s | |
| A third of each layer is killed; and 33 JVMs start at once | | 2 s | 0.47 s; **3.67 s** | |
| `--links 40:200`, and all nine dispersers are held to 50 Mbit/s | | 2 s | 0.67 s | caa2c76 |
| `--links 40:200`, and ordering has no quorum for 30 s | the offered rate; the backlog gone | 10 s; 40 s | **12 s**; 35 s | f08b276 |
| Everything is killed for 10 s | saving again; the backlog gone | 20 s; 80 s | **21.5 s**; 40 s | a6d7bd4 |
| One member hands over 200,000 | done in; the others' worst p99 | 10 s; 1 s | 7 s; 0.70 s | a6d7bd4 |
| 120,000/s offered for 55 s, where 65,000/s is carried without a queue | saved a second | 58,500 | **50,000** | c7627be |

In the last row every member was beyond its reservation, so it says nothing of one that is within. The benchmark grew to 66 GB with a backlog of millions, and the machine
had no memory left. An earlier run at 130,000/s was killed for lack of memory, when executors still grew to 5.3 GB each; they now stay at 2.1.

In the rows with slow or stalling leaders, nine of the ten convicted themselves of equivocation and were then skipped, which flatters those two figures. The liars no longer do that.

### On a slower machine

The rows that missed were run again on an AMD EPYC with 32 processors and only AVX2, which carries about 43,000 a second where the Xeon carries 65,000. The code was
b71230a's, before the one register. **On a machine with no processor to spare, the liars and the starting JVMs take the honest nodes' time, and the bound's assumption on δ fails.**

| Load | Figure | Target | Measured |
|---|---|---:|---:|
| 15,000/s; the dispersers flood, and 10 orderers censor | worst p99 | 2 s | **9.2 s** |
| A third of each layer is killed; and 33 JVMs start at once | | 2 s | 0.49 s; **8.6 s** |
| Everything is killed for 10 s | saving again; the backlog gone | 20 s; 80 s | **23 s**; 54 s |
| 130,000/s offered for 2 minutes, which is three times its best | saved a second | 38,700 | **37,200**, which is 86% |
| | worst p99 of the 15 members within their reservations, in each 10 s | 2 s | **4.6 to 19 s** |

The last run's history was not checked, because its time ran out. The others had no violation. Genesis reserved 63,000 a second, which is more than this machine can do.

```sh
./granary bench --size full --accounts 2000000 --rate 40000 --duration 30 --signing shared
./granary bench --size full --accounts 2000000 --rate 15000 --duration 140 --signing shared --faults scripts/faults/flood-and-censor.csv
scripts/harvest --commands          # longer runs, which have not been repeated since there are lanes
```

### Timed alternately

The design before the lanes and this one ran in turn, on a slower machine with AVX2 only: 25,000 a second, with shared signatures, for 20 s.

| Commit | Worst p99, ms | Median, ms | CPU-seconds a million | Verified reads' p99, ms |
|---|---:|---:|---:|---:|
| 62980ae, before | 242 / 273 / 225 | 152 / 147 / 148 | 724 / 655 / 667 | 29 / 23 / 23 |
| fb737b3, with lanes | 346 / **633** / 390 | 206 / 214 / 207 | 837 / 840 / 808 | 32 / 70 / 32 |

So **when all is well on one machine, the bound costs 60 ms and a quarter more CPU.** That machine cannot carry 40,000 a second with either design, and the
lanes fare worse there: 18 to 30 s against 4.3. [The journal](lanes.md) has the reasons, and [the earlier figures](before-the-lanes.md).

## On separate machines

34 virtual machines stand in three sites, with 40 ms round trips, 0.1% loss, **1,500-byte packets** and BBR. Thirteen have an executor each, eighteen have
several ordering and storage nodes, and three have 15 members' clients each. There are 2 million accounts, and a signature on each transfer.
No executor keeps the index. A fault lasts 20 s, and its figure includes the recovery. No history had a violation.

**Every run is given,** since they differ by up to a factor of two. Column A is 5c2cb05. Column B is the same protocol a few commits earlier, on machines whose processors were partly
taken by other tenants. Column C has runs from before the one register, at several stages of [the last changes](remaining-waits.md). We were given the figures of 62980ae.

| Load | Figure | Target | A | B | C | 62980ae |
|---|---|---:|---:|---:|---:|---:|
| 40,000/s | median, ms | 300 | **482** | **662** | **321; 339** | 490 |
| | worst p99, ms | 600 | **914** | **1,938** | **828; 835** | 1,100 |
| 15,000/s; a third of each layer equivocates, withholds and signs false roots | worst p99, s | 2 | **2.06** | **2.97** | 1.68 | 3.0 |
| The dispersers withhold, 10 leaders are slow, 4 executors are stale | | 2 | **2.34** | **5.09** | **2.20; 2.63; 3.03** | 8.9 |
| The dispersers hoard, and 10 leaders stall | | 2 | 1.86 | **3.19** | 1.88; **2.51; 2.66** | |
| The dispersers flood, and 10 orderers censor | | 2 | | 1.89 | 1.56 | 17.5 |
| 14 members flood | | 2 | | 1.90 | 1.34 | |
| A third of each layer pauses, and wakes | | 2 | 1.86 | **2.12** | 1.97 | |
| A third of each layer is killed | | 2 | 1.50 | 1.86 | 1.74 | |
| It starts again | | 2 | **2.09** | **2.63** | 1.29 | |
| All lose power for 10 s | the offered rate, s after the start | 10 | **16** | | **12** (f08b276) | over 80 |
| | the backlog gone, s after the start | 40 | 30 | | 23 | |
| | bytes dispersed ÷ the transfers' | 2 | 1.01 | | 1.0 | |
| Ordering has no quorum for 30 s, and executors' links have 200 Mbit/s | the offered rate; the backlog gone, s | 10; 40 | | 4; 30 | | |
| | bytes dispersed ÷ the transfers' | 2 | | 1.03 | | |
| 130,000/s offered for 2 minutes, where the best 10 s saved 50,500/s | saved a second | 45,450 | **44,700** | | | |
| | worst p99 of the 15 members within their reservations, in each 10 s | 2 s | 1.7 to **5.8 s** | | | |

The flooders share a machine and its link with a fifteenth member, which is left out. In C it waited 2.9 s. With `--dispersers 0` the withholding row gave 1.58 s and the hoarding row 2.07 s,
at the price of a median of 497 ms at 40,000 a second. In A and B most members were in their own lanes at 40,000 a second, which is why the median is so high.

These rows have not been repeated:

| Load | Figure | Target | Measured | Commit | 62980ae |
|---|---|---:|---:|---|---:|
| 40,000/s from its first moment, on a network that has just started | worst p99 | 2 s | 0.84 s | a6d7bd4 | |
| Two machines' delay rises to 1 s | | 2 s | 1.1 s | 9545f78 | 21.6 s |
| Four machines with dispersers are throttled | | 2 s | 1.58 s | 9545f78 | 10.4 s |
| All lose power for 8 s at 40,000/s | the backlog gone: most members; the heaviest, at over twice its reservation | | 40 s; 85 s | f08b276 | |

No orderer sent more than 1.1 MB/s. The heaviest member sends 1,250 a second, which is nine tenths of its reservation. The machines' clocks must be set:
while they were up to 84 ms apart, so were their ticks.

To repeat it, list your hosts as in [the benchmark's guide](../docs/bench.md#on-several-machines). Delay, loss and faults are yours to add, with `tc netem` and the power switch.

```sh
./granary trial hosts.csv --out trial --accounts 2000000 --signing each
./granary up --dir HOST --data /data                  # on each host with nodes, and again after a power cut
./granary bench --dir LOAD --share 1/3 --start-at $START --rate 40000 --duration 100 --warmup 25 --out one     # and 2/3, 3/3
scripts/play-faults FILE --dir HOST --start-at $START     # on each host with nodes, if the trial has --liars
./granary merge --dir LOAD --out run one two three
```

### The searched attacks

These are the worst that [three searches in the simulator](attack-search.md) found, played for 16 s on the machines above. The ten lying orderers lead ten views in a row.
**All miss two seconds, and most by far.** Every transfer was saved, and no history had a violation.

| In [`scripts/faults`](../scripts/faults) | Worst p99, s | The median member's, s | Column |
|---|---:|---:|---|
| `searched-member-hoards.csv` | **9.2** | 3.8 | A |
| `searched-hoard-and-stall.csv` | **11.5** | 5.0 | B |
| `searched-bare-quorum-and-flood.csv` | **9.9** | 5.7 | B |
| `searched-void-and-hoard.csv` | **7.8** | 5.7 | B |
| `searched-one-machine.csv`, here on three sites | **7.0** | 3.1 | B |
| `searched-narrow-links.csv`, with 200 Mbit/s for each executor | **2.7** | 2.5 | B |

### A day's disk

Both designs ran for four minutes at a day's mean of 1,400 a second, on the machines above. The nodes were restarted before and after, to flush their logs, and the growth of their
data folders was multiplied by 360. An executor's figure includes old checkpoints that it has not yet swept away.

| GB a day | An orderer | A storage node | An executor | All 104 nodes |
|---|---:|---:|---:|---:|
| 62980ae | 12.5 | 4.5 | 16.6 | 875 |
| With lanes and the one register (B) | 4.9 | 5.9 | 27.0 | 854 |

That is 0.98 times as much, and the target is at most 1.5. Five indexers would add about 75 GB.

## A day of history

This was run before there were lanes, and has not been repeated. Healing now meets 90 thin batches a second of history, where it met 40.

**120 million transfers, 60 GB, really run**: 60,000 a second for 2,002 s, each with its own signature, at 31/60/13 with 2
million accounts. One node of each layer was down throughout. Then one more of each was wiped, and all six were started
under a live 15,000 a second for 30 minutes, while one peer in each layer lied. One run, on commit `f4035e3`.

All 147,124,393 transfers were saved, and the checker found **no violation** in them or in 760,446 reads.

| After the six start | Target | Was down | Was wiped | |
|---|---|---:|---:|---|
| The executor signs current roots (18 million ids in the window) | 60 s | 27 s | 29 s | met |
| It proves a receipt from before the day began | later | 73 s | 85 s | met |
| The orderer is free to vote | 60 s | 9 s | 11 s | met |
| It holds the whole chain (23,000 blocks) | 30 min | 23 s | 25 s | met |
| The same for a generated chain of 24 hours (864,000 blocks, 9.6 GB) | 60 s, 30 min | | 4 s, 8.2 min | met |
| The storage node holds all its pieces | 30 min | 16.1 min | 16.4 min | met |
| `audit` replays 122.7 million and matches every root, meanwhile | 100,000/s | | 261,000/s | met |
| Clients' worst p99 meanwhile | 500 ms | | **711 ms** | **missed** |
| The same with a fix, in a shorter repeat | 500 ms | | **528 ms** | **missed**, in one window of 60 |

![Rate and latency over the day and the catch-up](../docs/plots/day-latency.svg)

**The miss.** 46 of the 180 ten-second windows were over 500 ms. The storage node that had been down was by chance a
preferred disperser. It took its members back while it was healing at 60 MB/s. The worst member of every bad window was
one of them, and the trouble ended when it finished. Such a node now leaves its members to the stand-ins.
With that change added to that commit, all six were wiped again on the same history, with the same liars, load and audit, for 10
minutes, which ended before the healing did. One window had 528 ms, just after the executors returned, and no other was over 370.
There was no violation in those 9 million transfers.

**During the day itself** the median was about 180 ms and the p99 between 200 and 420, with no drift. The worst p99 was
697 ms, and 7 of its 200 windows were over 500; that load is half as much again as the ledger's peak.

![The largest process of each layer](../docs/plots/day-memory.svg)

Storage's memory was flat. An executor's rose to its 8 GiB of heap, which the collector fills when it may, and stayed there.
**An orderer's had not levelled off:** apart from a step when the six returned, it grew by about 8 MB in 1,000 s. Ten
minutes' watching of one showed most of its growth to be garbage in its heap, which has a limit; a slow leak is not ruled out.

| A typical node, at 60,000/s | Cores | Sent | Largest process | Disk after the 120 million | Restart with 147 million, idle |
|---|---:|---:|---:|---:|---:|
| Ordering | 0.11 | 0.4 MB/s | 0.23 GB | 0.25 GB | 8 s |
| Storage | 0.09; a disperser 0.55 | 6 MB/s; a disperser 34 | 0.45 GB | 3.1 GB | 6 s |
| Execution | 0.95 | 3 MB/s | 8.4 GB | 13.1 GB, of which 8.3 are results | 7 s |

The audit used 4.2 cores, and 13.7 GB because it was allowed to. Held to a heap of 4 GiB it took 4.7 GB, and replayed 135.7 million
at 234,000 a second.

### A fast day flatters storage

It has 77,000 fat batches, where 24 real hours have 3.5 million thin ones. So the same machines also ran 12 minutes at a real day's
mean of 1,400 a second, with the same faults, on `439ea8a`. The worst p99 was 423 ms, with no violation. But the wiped
node healed about 1,500 batches a second, and **at that rate a real day would take about 40 minutes, and miss the half hour**.
The audit made about 100,000 transfers a second, with nothing to spare. [Scaling](scaling.md) goes on from there.

### Machines and commands

Virtual AMD EPYC machines with AVX-512 and 4 GiB a core, about 1 ms apart through tunnels that use their own cores: 13 of 4 cores
with an executor each, 12 of 4 with five storage nodes, 8 of 2 with three or four orderers, two of 8 for the load, and one of 8
for `status` and `audit`. States were polled every 2 s. The generated chain ran on that last machine alone, with all 31 orderers,
one of them lying, and no load. Its finalizations are really signed; its availability certificates, which a refill does not check, are noise.

```sh
./granary trial hosts.csv --out trial --liars --signing each    # then `up` on each host, as in bench.md
./granary transfer --from 1 --to 2 --amount 500                 # prints its id
./granary node stop ordering:29                                 # and storage:58, execution:11
./granary status --every 2 --json --metrics
./granary bench --share 1/2 --start-at $START --rate 60000 --duration 3802 --burst 2002:1800:15000 --warmup 30 --out one
# At 1,998 s:
./granary node lie ordering:5 uncertified                       # and storage:7 corrupt, execution:3 bad-snapshot
# At 2,002 s, kill ordering:30, storage:59 and execution:12, empty their data folders, and `node start` all six.
./granary transfer --from 1 --to 2 --amount 500 --id $ID --executor 12
./granary audit                                                 # from 2,122 s
./granary merge --out day --faults faults.csv one two           # 8 minutes, on 32 GiB
./granary bench-refill --size full --hours 24                   # needs 22 GB of disk
```

[The journal](day-of-history.md) has the rehearsals, and what was changed for this.
