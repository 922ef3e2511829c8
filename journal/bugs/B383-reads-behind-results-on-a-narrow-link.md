# B383: on a narrow link, some reads behind a backlog still time out

This bug is open.

## How it showed

The ordeal `narrow_link` of `scripts/nemesis` was run again after [B325](B325-copies-of-pages-fill-a-slow-link.md) was fixed, with seed 90418, `--cuts` and four nodes in each layer.
On 2 Mbit/s, behind a backlog of 8,000 transfers, 5 of 45 reads got 503 after 30 s, where 23 had. The machine had a load of about 90 on 32 cores.

A second run was made only to time each read. All 45 were answered in it. The first 13 took at most 3.3 s, and later ones up to 18 s, in bursts.

A third run counted the bytes that the gateway received, and all its reads were answered too. Pages took 1.5 MB in the first 5 s. After that nearly everything was results, about 400 bytes each,
and they arrived up to 39 s after their seal. Replies to reads took 1% of the link.

In the simulator, with thirteen executors and a link that is narrow only towards the member, one read timed out when callers waited 10 s for their bulks, and eight when they waited 3 s. With four executors the longest reads took 19 s and 27 s.

## Cause

A read waits behind the results that each executor has already queued on its connection. Most of those are asked for in the first seconds, before the client can know that its link is slow.

A parcel whose results are 0.7 s late looks as if they were hidden. So a quorum is asked at once about all that the member's reservation holds, which for five executors is about 7 MB, or 30 s of the link.
The bound on the wait [rests on that](B38-reads-behind-a-backlog.md). Also, a transfer whose caller gives up leaves the send window while its result is still under way, and a retry watches it anew, outside any window.

## Fix

Two rules were tried in the simulator, and neither helped. One kept a watch from counting as lost while its executor was sending results. The other also held back first watches at an executor that was far behind.
Both act after the first burst. To make that burst smaller would weaken the bound on the wait. Replies that overtake results would need a connection of their own, or results that the client acknowledges.

## Cost

Only answers are lost, and none is wrong.

## Tests

`ReadsBehindBulksTest` shows it at 2 Mbit/s, and is expected to fail. Its control passes at 4 Mbit/s.
