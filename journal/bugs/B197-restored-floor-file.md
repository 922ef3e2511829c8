# B197: the commands' floor went back with a restore

Found by a reviewer who was trying to break an earlier fix.

## How it showed

By reading, and then in a test of the file alone. The floor was raised to 9, a copy from when it was 5 was put back, and 5 was believed. A lagging or lying executor could then have
`balance` answered from a seal up to 30 s old, below a transfer that the folder saw saved. No run has shown such a read from a real executor.

## Cause

`DIR/floor` was a bare number, and nothing told it from a copy. [B167](B167-restored-read-floor.md) covers only the gateway.

## Fix

The first fix noted the floor in `/dev/shm`, and waited 5 s for a newer seal where that note was missing. It went with the other detectors of restores.
Now every command that shows a reading first asks the executors for their logs' tips, and [the highest of nine](../payment-keys.md#where-the-build-left-the-first-sketch) is above all that was saved.

## Tests

`PresentHeightTest` has the rule, with four liars and four laggards. `StaleExecutorsIT` restores a floor beside stale executors.
