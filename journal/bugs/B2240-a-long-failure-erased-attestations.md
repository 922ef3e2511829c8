# B2240: reads that failed for over 30 s still erased attestations

Found by a model, by reading the code. It is what [B2207](B2207-a-passing-error-erased-attestations.md) left.

## How it showed

In the simulator, a file of attestations that read as damaged for a while went from 1,582 bytes to 46. No peer has those rows.

## Cause

A repair kept the rows that it could read, and renamed its file over the old one.

## Fix

The old file first moves to `files/attestations-aside`. The node reads it again 10 s after that and after each start, and then at doubling intervals of up to a day. Rows that have come back are filed again.
It is deleted only once all of it has been read, and its successor has every row.

Never replacing such a file was rejected, since a truly bad sector would leave the node repairing for ever.

## Cost

A file with lasting damage stays on the disk.

## Test

`ClosedHistoryTest.attestationsComeBackOnceTheirFileCanBeReadAgain`, which failed before.

## A timer that upset two load tests

At first every executor looked for such files 10 s after its start, whether it had any or not. Each timer draws from the simulator's generator, so every later draw changed. `NoCliffTest` then gave light members 2,046 ms, where it had given 1,827 and allows 2,000. `TransfersBesideStateSyncTest` sent 40.2 MB, where it allows 40.
The timer is now set only if there is such a file, and both tests pass unchanged. That restores their schedules, and does not explain the other one, which is [a lead](../leads.md).
