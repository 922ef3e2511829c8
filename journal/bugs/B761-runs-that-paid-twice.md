# B761: `pay` paid a file twice, by a second folder or by a wrong guess (fixed)

## How it showed

- `pay --run NAME` from a second folder paid the run again.
- A file was paid, an archived copy of it was run, and the first was corrected and paid. The payee got both amounts.
- For a corrected file, `pay` advised the name of a run that had been given up. Following the advice paid twice.
- A spreadsheet saved a paid file under another name, without its references' leading zeros. It was paid again.

## Cause

A run was known only to one folder's journal, and a file was matched to a run by how much it resembled one, and by the path at which that had last been seen.

## Fix

Runs are [on the ledger](../paying-a-file.md). A file without a name pays only if no other run has marked any of its payers and payees, and no name is ever advised.

## Cost

Files that recur need `--run`, also when their amounts and paths differ.

## Tests

In `Paying`: `severalFoldersAtOnceAndOneWithAnOldCachePayARunOnceAndAgree` and `aCopyThatASpreadsheetOrAClerkHasChangedAsksForItsRunAndIsAdvisedNone`.
In `RacingRuns`: `aRunThatWasGivenUpIsNotResumedUnaskedOnceAnotherHasPaidItsPayeeAndHoldsUpNoOtherFile`.
