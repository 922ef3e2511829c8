# B660: `pay` still paid twice after a stand-in, if the file was edited or only the journal was restored

Found by a tester of [B621](B621-a-file-paid-by-a-stand-in.md)'s fix, on real processes.

## How it showed

As in B621, a first run never reached the ledger, and a stand-in paid the file. With a row added, `pay` advised the first run's name, which paid the old row again.
With the stand-in's journal beside the first run's manifest, it resumed the first run unasked, and paid again.

## Cause

B621's check was made only for a file that is exactly a run's, and looked only among forgotten runs.

## Fix

The check precedes the advice too. An unfinished run is also neither resumed nor advised alone if another run in the journal has sent one of the file's payments, or if a forgotten one was only refused, which the tester had suspected.

## Cost

Somebody who has begun a second run of the same payments with `--run` must give that option again if it was cut short before it had signed anything.

## Tests

In `MixedRestoreTest`, `anEditedFileIsSentToTheRunThatHasPaidItsRows` and `aManifestDoesNotOutrankARunThatTheJournalOfAnotherCopyHasPaid` fail without the fix, and so does `whatWasRefusedToAnotherCopyIsNotSignedAnewUnasked`.

## Attempts to break it

Both of the tester's cases were run again on real processes, and paid once. Another tester found that the check was too wide, which is [B672](B672-advice-that-pays-a-run-again.md).
