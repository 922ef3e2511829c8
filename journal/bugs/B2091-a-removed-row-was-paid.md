# B2091: a row that an edit had removed was paid when the old file was retried (fixed in part)

Found by independent testing of the back office and its connectors, by a model.

## How it showed

A scheduler's `pay` was killed. A clerk removed a disputed row and finished the run. The scheduler repeated its command, which paid that row and ended with 0.

## Cause

Any file but the last version's was taken for a new edit. An edit that only removed refused rows was not recorded at all, so `--retry-refused` on the old file paid them.

## Fix

A file that an earlier version had never pays again. It still gets its answer if it has nothing left to pay, and otherwise stops. Every edit opens a version.
An option to go back was rejected: a scheduler's command would soon have it. The versions that 936464d3 recorded have their digests, so the rule covers them.

**Still open:** a run knows only the files that opened a version of it. One that was killed before that, that failed its check, as for lack of funds, or that only 0.2.0 had, still counts as an edit.
Noting a file that fails its check would cover that case, but P43 promises that it sends nothing, so that was not built. `RacingRuns.aFileThatWasEditedBeforeItHadWrittenAnythingPaysNothingWhenItIsRetried` shows it.

## Cost

An edit cannot be undone by paying the earlier file. The removed row is paid in a new run.

## Tests

In `RacingRuns`: `aFileThatAnEditHasReplacedPaysNothingWhenItIsRetried` and `anEditThatOnlyRemovesARefusedRowCountsToo`, which failed without the fix.
