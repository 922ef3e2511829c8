# B402: after a short outage, a client with a fast clock dated its batches up to 24 s ahead

Found by a reviewer who was trying to break an earlier fix.

## How it showed

In the simulator, ordering stood still for 4 s while a client used its own lane. With a clock that was 10 s fast, transfers then waited 9.2 s. With one that was an hour fast, they waited 23.2 s.

## Cause

Since [B39's fix](B39-slow-network.md), a client goes by its wall clock while blocks are slow, and the first block after any outage is slow. A batch cannot be ordered before its date, and later batches are dated later still.

## Fix

After quick blocks, one slow stretch between two seals is not enough. Holders have the same rule.

## Cost

A client notices one seal later that the network has become slow. In four settings with delays of up to 4 s, 50 transfers each, the mean wait rose by at most 0.3 s and the longest did not change.
A fast clock still costs that time after two slow stretches in a row, or if a client's first two seals lie on either side of an outage. Only the clock can tell those from a slow network.

## Tests

`WrongClocksTest.clientWithAFastClockUsesItsOwnLaneRightAfterAnOutage` failed before the fix with both fast clocks.

## Attempts to break it

By reading only. Nothing was found beyond the cost above.
