# B512: after a restore, a forgotten file's `AM04` became `AM05`

Found by a tester of the payers' fixes.

## How it showed

A file's payment was refused for lack of funds, and a later file paid it. After a restore the first file, sent again, got `AM05`. The manual says that it gets the statuses that it had.

## Cause

A payment was rejected as a repeat before anything asked whether its own file had been refused.

## Fix

A payment that makes the very transaction that the ledger has settled or refused for [its file](B519-a-forgotten-msgid.md) is signed again, and so gets its old outcome, whatever other files have done.
The journal keeps the later file's signing as that payment's record, so a third file is still a repeat.

A payment that never reached the ledger left nothing to recover ([B86](B86-forgotten-outcomes-that-moved-nothing.md)), and one that cannot be signed as it was makes another transaction. Either is `AM05` once another file has paid it, which is true.

## Cost

None beyond that of B519.

## Tests

`RestoredJournalsIT.aForgottenFileKeepsItsMessageIdAndItsRefusals` has the later file before the restore and after it. Without the fix both gave `AM05`.

## Attempts to break it

The same test sends the payment a third time, after the refused file has been stored again. It is `AM05`, and the creditor is paid once.
