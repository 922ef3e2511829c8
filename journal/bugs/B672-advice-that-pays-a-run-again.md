# B672: `pay` advised an earlier run's name for a run that was half paid

Found by a tester of [B660](B660-two-ways-round-a-rival-run.md)'s fix, on real processes.

## How it showed

A file had one row of last month's and 3,000 more. It was paid with `--run feb`, killed, and paid again with no option. `pay` advised last month's run, and that advice made 4,408 payments for the 3,000 rows.

## Cause

B660's check took any run with a row in common for a stand-in's, and assumed that the nearest run had paid nothing.

## Fix

A stand-in would have found a run that had paid anything, so such a run is resumed unasked. And a run that has signed knew of all that came before it, so only a forgotten run that signed later is its rival.
Another run in the journal counts only if the journal has nothing of the nearest.

## Cost

The order of two runs is read from their ids, so a stand-in could be missed if the first run's clock was ahead by more than the stand-in's five minutes of recovery.

## Tests

`MixedRestoreTest.aRunThatWasCutShortIsResumedThoughEarlierOnesHadOneOfItsRows` fails without the fix.

## Attempts to break it

The tester's case was run again on real processes, and paid once. Another tester found [B682](B682-advice-names-another-months-run.md).
