# B682: after a restore, `pay` advised another month's run for a half-paid file

Found by a tester of [B672](B672-advice-that-pays-a-run-again.md)'s fix, on real processes.

## How it showed

Monthly files had the same payer and payee. April's was killed at 2,730 rows of 6,000, and paid again from a journal that knew the runs only from the ledger. `pay` advised February's run,
and then asked for that run's rows to be put back. Doing so made 8,730 payments.

## Cause

Runs from the ledger have no date, so they tied, and any of them could be the nearest. B660's check used to put that right, until B672's fix skipped it for a run that had paid anything at all.

## Fix

Of runs that tie, the one with most of the file's payments is the nearest. The check is skipped only for a run that has paid one of this file's.

## Cost

None.

## Tests

`MixedRestoreTest.ofManyForgottenRunsTheOneThatPaidMostOfTheFileIsAdvised` fails without the fix.

## Attempts to break it

The tester ran that case again, and it paid once. Another tester found [B683](B683-one-run-advised-among-several.md).
