# B583: a gateway is refused at a path where a trial has paid since its start

Found by a tester of the last fixes, on real processes.

## How it showed

**Open.** A trial folder paid once while the real gateway ran elsewhere. The real folder then took the trial's path on that machine, and was refused until a reboot. Nothing was paid twice.

## Cause

The choice of [B575](B575-the-gateway-refuses-its-own-journal.md) is dated by a start and its first signing, so the trial's note is the later one.

## Fix

None has been tried. The refusal is on the safe side, since the real journal cannot find what the trial paid. A start in the old place before the move renews the choice.

## Cost

None.

## Tests

`GatewayTest.aFolderThatSignedLastMayTakeThePathOfATrial` is expected to fail.
