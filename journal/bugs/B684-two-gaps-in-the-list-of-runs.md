# B684: `pay`'s list of runs was cut short, and rows that are alike hid a run from it

Found by a tester of [B683](B683-one-run-advised-among-several.md)'s fix, on real processes.

## How it showed

After 13 later files with one row in common, the run that had paid a file was not listed, and a new name paid it again.
And a file of 6,000 equal rows was killed, its rest was paid under another name, and the first command then paid that rest again unasked.

## Cause

The list ended after 13 runs. And one paid copy of a row counted for all its copies.

## Fix

Every such run is listed, and a row counts as paid only when all its copies are.

## Cost

The list can be long, for a row that recurs.

## Tests

In `MixedRestoreTest`, `everyRunThatHasSentARowIsListed` and `onePaidRowDoesNotHideALaterRunOfTheRowsThatAreAlike` fail without the fix.

## Attempts to break it

Both cases were run again on real processes, and paid once. Nobody else has tried.

Each of the five fixes before this one was broken by its tester. One lead is untried: a row whose amount was edited does not make its old run a rival. Naming every run with `--run` avoids the choice altogether.
