# B636: a far gateway that also serves 12 reads a second settles nothing

Found by a tester of earlier fixes, on real processes.

## How it showed

A gateway was 3.5 s from every node, under the load of [B565](B565-payers-wait-in-the-read-queue.md), and also served 12 plain reads a second. In two of three runs it settled nothing for 45 s, and four reads in five got 503. No answer was wrong.

## Cause

Queued reads were asked ahead only if fewer than 16 replies came in 1.5 s. Steady reads and their hedges kept more than that coming, so the far link passed for a full one, and each read got its place too late.

## Fix

The link also counts as not full while it carries under half of the most replies that it has carried in 1.5 s since reads began to queue. A narrow link that is full stays at its most.
That number loses a 32nd at each look, in case the link has narrowed.

Two other rules were tried in the simulator, and dropped: counting only the reads that were answered, and going by the age of the queue's head. Both took narrow links from most reads answered to none.

## Cost

No message or format changed. A read that is asked ahead costs at most one more request. The simulator ran 26 links and loads, with four executors and with thirteen. At 7 s for a round trip and 12 reads a second,
the share of reads answered rose from 65% to 93% with four, and from 60% to 99% with thirteen. So some reads still time out there, and need a retry or a longer `wait`. One narrow link with stalls fell from 1,461 reads to 1,452, and no other fell.

A link that narrows while reads stay queued is taken for a far one for up to a few minutes, which adds to its load. A lying executor can feign the same with a burst of short replies.
With thirteen executors, 15 of the 26 links answered no read, before the fix and after it. All were narrow for their load, with at most 100 replies a second. That is [B637](B637-hedges-on-a-narrow-link.md).

## Tests

`SteadyReadsTest.steadyRepliesDoNotMakeAFarLinkPassForAFullOne` failed before the fix, with 58% answered. `aNarrowLinkIsNotSwamped` passes before and after it.

## Attempts to break it

By the fix's author. The original case ran three times on real processes. Each time 12 single transfers and 4 to 6 bulks were answered, and 94% of the reads or more. The check of all answers and `audit` passed.

For another tester, a link that narrowed after a burst answered all 960 reads, and a far one 92%.
