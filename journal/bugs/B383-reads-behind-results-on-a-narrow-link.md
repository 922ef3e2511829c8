# B383: on a narrow link, some reads behind a backlog still time out

Found by the developer who fixed B325, on real processes.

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

A read needs only one connection that is nearly empty, and there was none. Every other executor was first asked about 512 transfers, which is 200 kB. And the one that completed a late parcel, as the least loaded does, was sent the next whole parcels.

## Fix

The last quorum in the member's order of executors is kept for reads, so it has an honest one. Its windows start at 64 transfers, and grow with prompt answers as all do.
One of it that has been late in the last 30 s does not become the first to be asked. Unless it already is, or too few others are usable, it is asked only within its window.
If such an executor completes a late parcel, the one that was asked first loses its place to the next.

A first version also left such an executor when it was already the first, and failed `WayBackTest.anOwnExecutorThatHidesResultsStrandsTheMemberOnlyOnce`: transfers that could not run made an honest executor late, and the client went back to its own, which lied.

A whole quorum is still asked at once about hidden results, and any quorum has an honest executor, so the bound on the wait stands. No message changes.

Two earlier rules did not help. One kept a watch from counting as lost while its executor was sending results. The other also held back first watches at an executor that was far behind.

## Cost

If only executors that are kept for reads answer, which takes more than a third of faults, their windows need three more round trips to open. With one of thirteen answering, 8,000 transfers took 3.7 s where they took 3.6 s.
While such an executor counts as late, each parcel also waits for its deadlines before it is asked there. Executors that hide results may be left one at a time, at a deadline each, where they were left at once.

A read still waits in the queue that all of a link's connections share. In the simulator that held up to 12 s at 2 Mbit/s, and the longest reads took 23 to 28 s. At 1 Mbit/s, with the same load, about half of the simulated reads still timed out: see [B453](B453-reads-in-a-full-queue.md).

## Tests

`ReadsBehindBulksTest` failed at 2 Mbit/s, and now passes there. `HiddenBacklogTest.executorsThatAreKeptForReadsAreNotSentABacklogWhileTheyAreLate` also fails without the fix.

The ordeal `narrow_link` was run with the same seed on a loaded machine, and each read was timed. Without the fix, 7 of 45 reads timed out in one run, and the longest took 19 s and 17 s in two more.
With it, in one run, all were answered in under 2 s.

## Attempts to break it

On real processes, a tester then tried the narrow link with a new seed. All 45 reads were answered.
