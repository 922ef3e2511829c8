# Half pace on a crowded machine

## The problem

With all 104 nodes on 32 cores, ten ticks a second take 12.6 cores before they carry anything. At 40,000 a second on a Zen 5 with AVX-512, 295c9787 fell behind from about 22,000, and then saved 8,000 to 22,000 in members' own lanes.

Profiles of an orderer and a holder, taken with `perf` in that run, were flat. About a third of an orderer is receiving and sending, a quarter is the pool and the prices, and a tenth each is signatures and the disk.
Only one method stood out: `becomesAgreedBy` compared every holder's list with every other's, and took 6 to 11% once the lists differed. It now counts each list's signers.
No small change could halve the rest. But having half as many ticks does.

## The options

| Option | Gain at the burst | Why not |
|---|---|---|
| A tick of 200 ms in genesis | 6 cores, estimated | Every transfer waits longer, on separate machines too, and ledgers that exist cannot change it |
| Acknowledgements only for the next leaders | 2.7 cores, estimated | A voter without them must allow a silent leader two more ticks, and cannot bill lanes. That worsens the tail under faults, which matters most. Not built |
| Half pace above a quarter of the capacity, as the chain shows it | 6 | It is pure loss on separate machines and on 4/4/4, and does nothing for a cold start |
| Half pace while blocks are late | 6 | Linux shares a machine between sessions, so executors and clients starve first, while blocks are still on time. Liars could also switch it on |
| **Half pace while the machine's own processors are over 85% busy** | 6 | Chosen. It sees the cause itself, and nodes on one machine see it together |

## The rules

The tick doubles. It is only timing, and nodes need not agree on it.

- A crowded disperser cuts in even ticks. A batch that fills sooner is coded at once, and sent with the next.
- A crowded holder acknowledges in every second tick, and says so in each acknowledgement. It does not take a full batch for its lane's last.
- A voter allows for the longer tick once 21 holders say so, and a leader uses it once 41 do. So liars can neither switch it on, nor make voters give up on an honest leader.
- The full pace returns after 1.2 s under 62%.

**The first version** (fe26b8a8) changed no voter's timer. Each leader read its own machine's load, and only left out the empty block between two full ones. That was enough on the shortcut, and the table below is of it.
But while any batch waits for back-pressure, voters expect a block in every tick. So after one stall of the disk at 40,000 a second, blocks went from 5.3 to about 8 a second, and ordering from 3.5 cores to 6.
Own lanes then carried 36,000, and the backlog never ended.
With the second version, `HalfPaceTest` had a wait of 574 ms, where it allows 500. We blamed its last round, in which two lanes had nothing, and loosened it. The cause was [B1296](bugs/B1296-a-batch-overtook-a-held-one.md), and the limit is back.

## Results

Alternately, three times each, on 32 cores with AVX2, with every answer checked. The change to `becomesAgreedBy` is included.

```sh
./granary bench --size full --keyed --rate 28000 --warmup 70 --duration 15
```

| | Median, ms | Worst p99, ms | Ordering's cores | Storage's | Waiting at the end of the warm-up |
|---|---|---|---|---|---|
| 700a0bb3 | 2,590; 1,360; 729 | 10,500; 6,960; 5,590 | 6.2, 6.6, 6.5 | 5.0, 5.1, 5.4 | 85,000 to 134,000 |
| **With the half pace** | **308; 300; 291** | **683; 611; 461** | 3.9, 3.6, 3.5 | 4.6, 4.6, 4.4 | 7,300 to 8,500 |

The gain is 3.5 cores and not 6, because the overloaded network had already fallen to six blocks a second. Its price is the wait: in the simulator, at 30,000 a second, the median goes from 133 to 251 ms.
We had expected 50 ms. But each stage also has twice the bytes to get through before the next can begin.

**A wrong guess:** we took the overloaded network to be short of processors. It left 10.5 to 11.6 cores idle, since own lanes are slow, and clients then keep little in flight.

The second version was not measured alone. These are single runs of b9702c06, which also has cheaper executors and clients that stay on the shortcut, with AVX-512:

| Load | Median, ms | Worst p99, ms | Late | Cores: ordering, storage, execution, clients |
|---|---:|---:|---:|---|
| 40,000 a second for 80 s | 372 | 691 | 0 | 3.9, 5.2, 11.6, 2.8 |
| 15,000 for 25 s, at full pace | 135 | about 200, over all members | 0 | 5.7, 4.4, 6.7, 1.9 |
| Then 40,000 for 50 s | 360 | 716 | 0 | |

In the first one's warm-up some members were in their own lanes for 25 s, and the backlog stayed at about 34,000.

**What is left.** A quarter of the machine is idle at the burst, while 30 to 37 threads wait for a core on average, since each step wakes a whole layer at once. Of the 372 ms, 100 are the wait for the cut,
77 ordering and 63 execution. The cost of one tick is unchanged, so an idle ledger still takes about 12 cores, where the floor is under 2.

## What else was tried

Each is one run at 40,000 a second with AVX-512, on 56f438b8 or b9702c06.

| Attempt | Result |
|---|---|
| Odd orderers and holders sleep 2 ms before they look at their sockets, so that messages gather | Their event loops took 8% and 12% less than the even ones'. That is 0.6 cores, for up to 2 ms at each of some twenty steps. Reverted |
| All data in memory, to see what the disk's 490 MB/s and syncs of 18 to 34 ms cost | The longest waits were 560 to 760 ms either way. The disk causes stalls, but not the usual wait |
| Each orderer and holder is confined to four cores, from the middle of a run | No gain: medians of 357 to 368 ms before, and 360 to 390 after, at the same cost |

## It is still needed

Ticks have since become cheaper, so we tried `9430f6ef`, in which a crowded machine keeps the ordinary tick. This is one pair of bursts of 30 s, on one quiet machine with AVX2.

| | Late in a million | Median; worst p99, s | Orderers' cores | Acknowledgements, MB/s |
|---|---:|---|---:|---:|
| With the half pace, `fc8872ed` | 34,623 | 0.84; 3.0 | 3.2 | 8.4 |
| Without | 81,537 | 1.09; 5.3 | 3.8 | 14.4 |

It was worse without, although a holder's sync took 7 ms in that run and 26 in the other. So the half pace stays. It now also [widens execution's queue](long-rounds.md).
