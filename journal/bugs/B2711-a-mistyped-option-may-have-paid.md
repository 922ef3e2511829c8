# B2711: `pay` with a mistyped option said that it may have paid

Fixed. Found by independent testing, by a model. It broke P40.

## How it showed

`pay nope.csv` said that "this try or another may have sent some or all of it". `account import` said that right after "nothing was done". The first file of a run that failed its check was advised `--replaces 0`.
Seen once each: `balance` ended with 2 on a full disk, and an import that did not fit said that the member "has 1 of the 100,000" accounts.

## Cause

Since [B13](B13-nothing-was-sent.md), no command knew what it had itself sent. One sentence covered every failure of a request with a lasting name. Every `SetupException` counted as bad input.

## Fix

Every transaction passes `GranaryClient.submit`, which now shows it to `ThisTry`. So no command has a flag to forget. `ExitRule` says that this try sent nothing, paid nothing (it wrote only notes), or had begun to send.
It speaks of an earlier try only if the line names something that one could have sent, and the command can send at all. The launcher says the same.

The exit code stays 3 for a named request. A scheduler's retry may meet a file that has been moved, and a script that believes 2 would then pay by other means.

A run with no file is no longer advised `--replaces 0`. That still works, for whoever must stop another office's first file. `SetupException.unwritable` tells a disk that takes nothing, which gives 3, from a name that is wrong, which gives 2.

## Tests

In `ExitCodeTest`, `aMistypedLineIsInDoubtSinceAnyFolderMayHavePaidItsFile`, `aTryThatCanRepeatNoOtherSpeaksOnlyOfItself` and `aFullDiskIsNoBadInput`. `RacingRuns.anEditThatFailedItsCheckTooStillStopsTheOldFile` has the advice, and `Paying` has `balance`.
