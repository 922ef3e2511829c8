# B197: the commands' floor goes back with a restore

**Open.**

## How it showed

By reading, and then in a test of the file alone. The floor was raised to 9, a copy from when it was 5 was put back, and 5 was believed. A lagging or lying executor could then have
`balance` answered from a seal up to 30 s old, below a transfer that the folder saw saved. No run has shown such a read from a real executor.

## Cause

`DIR/floor` is a bare number, and nothing tells it from a copy. [B167](B167-restored-read-floor.md) covers only the gateway.

## Fix

None was tried. The file needs marks like a journal's, and a copy must then wait for a seal from after the restore. Reads that come more than 30 s after the last one before the restore are safe.

## Cost

None.

## Tests

`RememberedFloorTest.aRestoredFileDoesNotLowerTheFloor` is expected to fail.
