# B558: a file that put off a pending payment had it paid at once

Found by a tester of the payers' fixes, on real processes.

## How it showed

A payment was signed while storage was down. A second file had the same payment, dated in a week. That file sent the first transaction, and the money moved.

## Cause

Since [B507](B507-a-repeat-dated-ahead.md) such a payment equals the earlier one, and an equal payment's transaction is sent again.

## Fix

It is sent again only if nothing but a missing key is in the new payment's way. Otherwise its outcome is only looked up, as before.

## Cost

None.

## Tests

`BankFilesIT.aFileThatPutsOffAPendingPaymentDoesNotSendIt`.
It failed without the fix. In the tester's script the money now stays where it is.
