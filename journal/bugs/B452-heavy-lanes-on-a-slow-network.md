# B452: several heavy lanes stop reads when messages take nearly four seconds

Found by the developer who fixed B382, in the simulator. This bug is open.

## How it showed

It is what remains of [B382](B382-heavy-lane-on-a-slow-network.md). With twelve storage nodes, messages of 3.99 s and five members that each offered 500 transfers a second, a read got no answer in 30 s.
At 200 a second each, reads were answered.

## Cause

An executor keeps 1 MiB of each holder's forwarded pieces. On such a network more than that waits to be ordered, so the oldest are dropped, and fetched once their block is final. That round trip makes the seal over 30 s old on arrival.

By reading, a lying member can do the same: with junk that pushes out other pieces, or with more than a block's weight unordered, which holders do not forward.

## Fix

With 16 MiB for each holder the case passed. That was not kept: sixty holders could then fill 960 MiB of each executor's heap, where 80 MiB are planned, and a higher load would fail again.
To cure it at any load, executors would have to learn of a block, with its certificate, before it is final. That is a change of the protocol, and was not tried.

## Cost

Only answers are lost, and none is wrong.

## Tests

`SlowSealsTest.severalHeavyLanesDoNotStopReads` is expected to fail.
