# B501: after a restore, `pay` paid a row again if its payer was edited

Found by a tester of the payers' fixes, on real processes.

## How it showed

A file was paid, and `payments/` was restored from before that. One row's payer was then corrected, and the file was run with its old `--run`. The payee was paid a second time, with exit code 0.
With no restore, `pay` stops and says that the file no longer has a row that was paid. That broke P42.

## Cause

A run took only those forgotten payments whose payers were in the file. That filter dated from when anybody could make a run's ids, which [B196](B196-minted-ids-fill-the-journal.md) ended.

## Fix

A run takes all its forgotten payments.

## Cost

None.

## Tests

`MixedRestoreTest.aForgottenPaymentWhosePayerHasLeftTheFileIsAStray` fails without the fix.

## Attempts to break it

The tester's script was run again, and `pay` stopped.

On real processes, a tester then tried edited payers, with and without a memo. That held, but the fix had caused [B556](B556-one-run-name-in-two-folders.md).
