# B2452: `follow` called a table complete whose entries a handover had ruled out

**Fixed.** Found by reading the code after B2450, by a model. It broke P71.

## How it showed

A running follower whose last row was not the ledger's went on through a handover, and advanced `complete_until`. The test edits the row, which stands for a given-up or forged block.
A `height` or `complete_until` from such a seal stayed, too.

## Cause

The table was compared with the ledger only on connecting, and both columns only rose.

## Fix

No page is stored in an epoch in which the table has not been compared. The comparison lowers both columns to the present seal's. If the last entry differs, `complete_until` goes back to 1970 before `follow` exits with 2.
It does not delete the rows, since somebody may have acted on them.

A feed has no running digest, so only the last entry is compared. That finds every given-up block, but not a forged row before a true one.

## Test

`FollowIT.aRunningFollowerComparesItsTableWithTheLedgerInEachEpoch`.
