# Acknowledging and proposing early

## The problem

Dispersers cut at 0 ms of a tick, holders acknowledged at 50 and the leader proposed at 85, however soon their input had come. On one machine about a third of the wait was that slack.

## The rules

- **A holder** syncs and signs once every sender of its recent ticks has sent a piece (`ExpectedLanes`). Whatever else comes waits for 50 ms, as before.
- **A leader** proposes once a quorum has signed the same list for every waiting batch (`ProposalSchedule`). It does so once in a tick, and not while there is a backlog or its parent's batches are not final.
- **A voter's timer for a waiting batch is unchanged,** a tick from when f + 1 holders acknowledged it, so the bound is too. Only the descendant of an early block that is not final may come up to half a tick later, if nothing else waits.

One lying holder or member can keep a tick from looking complete, which takes the gain away. A member can also draw a second sync and acknowledgement from holders in a tick. Neither was measured.

## Results

On 104 real processes and 32 cores with AVX2, alternately, three times each, with every answer checked:

```sh
./granary bench --size full --rate 3000 --signing each --keyed --accounts 50000 --warmup 55 --duration 15
```

| | Median, ms | Worst p99, ms | Ordering's cores | Storage's cores | Blocks a second |
|---|---|---|---|---|---|
| 81f102c0 | 194, 195, 193 | 253, 255, 256 | 6.1, 6.3, 5.9 | 4.5, 4.6, 4.3 | 10 |
| **1ec3ffcf** | **132, 133, 131** | 198, 197, 195 | 5.9, 5.9, 5.8 | 4.5, 4.5, 4.4 | 10 |

The two rules were not measured apart, since neither gains much without the other. The same commits wrote out `equals` for votes and headers, and let holders' equal lists share one copy. That is at most the 0.2 cores.

**At 15,000 a second there is no real figure.** A comparison of an earlier version ran on a host that withheld 114 to 606 CPU-seconds a run, and five of its six runs had a backlog, with members in their own lanes.
Its medians were 1.24 s, 2.01 s and 244 ms before, and 1.31 s, 3.4 s and 854 ms after: worse in each pair, and within no useful margin. In the simulator (`sim --load 15000 --cores 32 --signing shared --duration 5`) the median went from 188 ms to 115.

These kept attacks were simulated once each, with seed 1 and `--load 15000 --links 40:500 --sites 3 --loss 0.1 --weight 8 --drain 8 --duration 6`, on ffa28e1e and on 1ec3ffcf.

| Attack | Worst p99 before, ms | After | Voters' timeouts before | After |
|---|---:|---:|---:|---:|
| None, with medians of 289 and 257 ms | 386 | 418 | 0 | 0 |
| `late-pieces` | 490 | 468 | 0 | 0 |
| `bare-quorum-and-burst` | 1,987 | 1,864 | 112 | 137 |
| `ten-leaders-in-a-row` | 2,568 | 1,997 | 210 | 277 |
| `hidden-blocks` | 2,203 | 2,219 | 275 | 168 |
| `forged-void-and-stall` | 2,494 | 2,413 | 314 | 329 |
| `flood-and-stall` | 2,651 | 2,696 | 432 | 415 |
| `searched-void-and-hoard` | 3,022 | 2,966 | 470 | 454 |
| `searched-member-hoards` | 2,594 | 3,134 | 382 | 434 |
| `searched-hoard-and-hide` | 3,570 | 3,488 | 273 | 260 |
| `searched-flood-and-pause`, which is B666 with another seed | 3,315 | 4,047 | 452 | 358 |

The bound, with its allowance for execution, is 4.32 s. On long links the median gains half as much, and the p99 lost 32 ms, probably because a batch that misses an early block now waits for the next tick's.

## What failed

| Version | What went wrong |
|---|---|
| Every voter's timer allows half a tick more after an early block | It adds T/2 to the bound |
| Early blocks may be half a tick apart (37e71abe) | Batches that come at all times got 147 blocks in 100 ticks |
| Any quorum of acknowledgements will do (de6f5e7c) | Liars answer first, with padded or split lists: 173 signatures where 40 do |
| Early blocks during a backlog (c53b6cc7) | After a failed view two blocks came 13 ms apart, and small blocks used up the turns of large ones |
| A holder expects one piece of each lane | The second process of a member missed the early block |
| A slow holder keeps to its deadline | Its batch could be final first. It then dropped the piece, and had to rebuild it |

## What is left

The floor is about 70 ms, of which 50 are the wait for the cut. Of the 132, ordering takes 36, a holder's sync 9, execution 9 and signing 8.

**The fixed cost of a tick has hardly changed:** an orderer still takes 19 ms, where signatures, messages and syncs were estimated at 3.4. A profile of starved nodes was flat. An orderer spent 61% in compiled Java and 22% in the kernel,
and 7% on pooling acknowledgements, 6% on prices and 4% on signatures. Sending acknowledgements only to the next leaders was not built: voters need them in time to judge a leader and to bill lanes, so the bound would need a new argument.
