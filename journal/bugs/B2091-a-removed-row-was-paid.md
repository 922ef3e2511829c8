# B2091: a row that an edit had removed was paid when the old file was retried

**Fixed.** Found by independent testing of the back office, by a model. Three more rounds of such testing each broke the fix before.

## How it showed

A scheduler's `pay` was killed. A clerk removed a disputed row and finished the run. The scheduler repeated its command, which paid that row and ended with 0.

## Cause

`pay` guessed whether a file with other rows was an edit or the file from before one, and that cannot be known. Take a run that has paid `{A}`, and a file `{A, B}`.
A clerk who adds B brings that about. So does a scheduler whose first try left no trace, and which exports its old rows anew. The ledger, the folder, the file and the command are the same in both.

## What failed

| Guess | What it missed |
|---|---|
| A file that has opened an earlier version is old | One that failed its check, or met an outage |
| So is one that was saved earlier | A new export, or a file dated ahead |
| So is one that the folder noted as tried earlier | Another folder, an export that differs by a byte, and an edit with a typing error |
| A newer copy of an earlier file takes back what was added since | A plain copy ended a real edit's refused row |

These were rejected without being built:

- A withdrawn row never comes back. It misses every row that never reached the ledger.
- Only an edit that adds rows must be asked for. The ledger has a digest of the unpaid rows and no list, so it cannot tell a subset. A stale, shorter file would also withdraw what an edit added.
- A bare `--edit`. The retry of an earlier edit would have it too.

## Fix

An edit names the version that it replaces, with `--replaces`, and takes effect only if that is the run's present one. Any other file than the run's changes nothing, and says so.
A repeated command names a version that is gone, so it cannot undo a later edit. The dates, the folder's notes and their three classes are deleted.

An edit takes effect even if its rows then fail their check, so a row can be removed while funds are lacking. `--replaces 0` does that for a run with no file yet.
At first such an edit waited until no other `pay` was making progress, and independent testing saw a running one pay the removed row meanwhile. That wait is gone, but no run has shown a gain.
An edit of 80,000 or 150,000 rows still lost the race in all of four runs, as did a sound one. Each said truly what had been paid. Against a throttled `pay`, it won both before and after the change.
The first named file of a run of 0.2.0 is recorded even if it has nothing to pay.

A command that withdraws nothing is no case of this bug. One whose rows cannot be read, or that names no version, ends with 3 and says that a row which it leaves out may still be paid.
The run's own file without `--replaces` is a repeat. With it, that file also shuts out an edit that has not reached the ledger yet.

## Cost

Every edit needs the option, so a program that edits runs must change. An edit that fails its check still sends notes. An earlier file that has nothing left to pay ends with 3 while the run has an unpaid row that it lacks.

## Tests

In `RacingRuns`: `anOldFileThatLeftNoTraceAndIsExportedAnewPaysNothing`, `anAdditionThatNamesNoVersionPaysNothingAfterItIsTakenBack`, which is the former known bug's case, and the tests around them.
With the demand for a version taken out, both paid the removed row, and `aFileThatAnEditHasReplacedPaysNothingWhenItIsRetried` failed too.
On real processes, a new export, an addition that was taken back and a file dated ahead each paid the removed row before this fix, and not after it.
Every test that edits a run now names the version, and so does the nemesis. `anEditThatFailedItsCheckTooStillStopsTheOldFile` needs `--replaces 0` now. The test of a file that is dated ahead went with the dates.
