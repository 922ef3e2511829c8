# B583: a gateway is refused at a path where a trial has paid since its start

Found by a tester of the last fixes, on real processes.

## How it showed

A trial folder paid once while the real gateway ran elsewhere. The real folder then took the trial's path on that machine, and was refused until a reboot. Nothing was paid twice.

## Cause

The choice of [B575](B575-the-gateway-refuses-its-own-journal.md) is dated by a start and its first signing, so the trial's note is the later one.

## Fix

Each signing dates the choice anew, if the file still names this journal. The file is written in place and is not synced, and a failure is ignored, since an older date can only bring a refusal.
If the trial did sign last, the real journal is still refused there, and the message is then true. Since [B555](B555-an-earlier-journal-of-keys-comes-back.md) a recovery finds what a trial has paid, though only above the journal's own floor.

## Cost

Each new key reads 32 bytes of a file, and at most one in a millisecond writes them. The effect on speed was not measured.

## Tests

`GatewayTest.aFolderThatSignedLastMayTakeThePathOfATrial` failed before the fix. `aJournalThatStillSignsDoesNotTakeBackALaterChoice` guards the condition.
In the tester's script the gateway now starts.

## Attempts to break it

A tester only read the fix.
