# Fetching in bulk what a node has missed

## The problem

With all 104 nodes on one machine, the drill's plain restarts added about 18 cores, and 722,711 transfers in a million were late. Holders rebuilt 45,665 pieces, and restarted executors fetched as many batches again.
Each batch was asked of twenty holders alone, which made 1.9 million requests. Rebuilding a nearly empty piece cost 5.9 ms, two thirds of it at the peers.
The pace of gaps made it worse: it released one at a time, so every request woke its peer by itself. Only the repair of closed volumes asked for many batches at once.

## The floor

These are thread CPU times of one warm Zen core, for one piece that is rebuilt from twenty others. They leave out TLS, the disk and waking up.

| The batch | Bytes fetched | Checking 20 paths, µs | Decoding, coding and hashing again, µs | Protobuf at both ends, µs | In all, µs |
|---|---:|---:|---:|---:|---:|
| 500 bytes | 4,560 | 17 | 52 | 11 | 80 |
| 16 KB | 20,060 | 32 | 116 | 14 | 160 |
| 80 KB | 84,060 | 67 | 369 | 28 | 460 |

So a thin piece cost seventy times its floor, nearly all of it for forty messages. One request for 64 thin batches leaves 0.6 messages for each.
At the 145 µs that a message cost, that adds 90 µs to the floor. That is an estimate: no real 60 holders were timed for one piece.

## Decisions

**One fetcher.** `PieceFetcher` groups batches until an answer would have 64 KiB, and sends one `StripeRequest` to each of twenty holders. Holders' repair, the repair of volumes and executors' catching up all use it, and `StripeFetcher` is gone.
It hedges as a single fetch does. After four timeouts the rest is fetched singly, because only a single answer can carry the proof of a wrong coding, or come from a leaver. So liars that withhold a whole answer cost one timeout.

**Every piece is checked as it comes.** `StripeFetcher` checked paths only if the rebuilt root was wrong. That saved a fifth of the floor, but a liar wasted a whole decoding, and there were two ways to check.

**An executor asks in bulk only for a block that is over a second old,** and only for batches of which it has no forwarded piece. A live batch takes the old path, so [the bound on the wait](../docs/bounded-wait.md) is unchanged.
It asks block by block. Gathering several blocks would save an estimated 0.08 cores in the drill, and was not built. Holders of 0.4.0 refuse the request from an executor, so it waits for version 3.

**Gaps are filled 64 at a time,** with one task and one write for each answer. On a crowded machine they wait for up to 30 s. A longer wait would only move the work into the next fault. An owed piece used to share the gaps' pauses, and now never waits for them.

## What was measured

This is the simulator at 31/60/13, with 15,000 transfers a second and the drill's first eight rounds of restarts, in 48 s. Each column is one run. The cores are its model of costs, on a machine without limit.

| | Before | Only holders in bulk | Executors too | And a least timeout of 200 ms |
|---|---:|---:|---:|---:|
| Requests for pieces | 800,982 | 604,280 | 61,184 | 55,674 |
| Answers that were overdue | 75,601 | 73,712 | 7,135 | 6,153 |
| Holders' cores | 13.4 | 12.6 | 11.6 | 11.6 |
| Median; p99; longest wait, ms | 369; 1,260; 1,573 | 347; 1,040; 1,539 | 324; 714; 1,228 | 332; 717; 1,245 |
| Share of batches in members' own lanes | 65% | 56% | 33% | 38% |
| Batches cut | 8,096 | 7,280 | 5,882 | 6,334 |

The second column also has the longer timeout, and all but the first have the slower scrub. The third column's timeout of 60 ms is little more than a round trip there. The longer timeout saved a tenth of the requests, which is within what one run can show.

A decoding allocated half a megabyte of sums, however thin its batch. Sizing them took a thin rebuild from 63 to 52 µs, and changed nothing for larger ones.

## Why clients dispersed for themselves

In the real drill 95% of the batches were in members' own lanes. The guess was that each disperser's restart sent its five members away for 30 s. The simulator does not bear that out.
In the third column's run, members left their dispersers 44 times, and only 8 of those ended in 30 s of blame. The others were back within 3 s.

A member stays away for as long as its parcels go on being late, in either lane. So the own lanes follow any lasting lateness, and do not begin it. They do deepen it: before this change the simulator cut a third more batches.
In a real collapse the own lanes slow down, and cut 4,800 batches in the whole run, which is no more than nine dispersers would. The client's rules were therefore left alone.

## What failed

`TransfersBesideStateSyncTest` failed after this change, which it hardly uses. The cause was [an older fault in the snapshot's hedges](bugs/B2745-hedges-went-to-silent-peers.md).
