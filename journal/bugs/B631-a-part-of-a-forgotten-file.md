# B631: a part of a forgotten file does not get `DU01`

Found by the second reader of a test that the fix of [B602](B602-one-msgid-in-one-second.md) had changed.

## How it showed

A journal has forgotten a file with two payments. A file with only one of them, under the same `MsgId`, gets `ACSC` for it. P68 promises that it is rejected whole. The status is true, and nothing is paid twice.

## Cause

B602's fix. Two folders that each pay one payment under one `MsgId`, in the same second, leave the same ledger as one file with both.

## Fix

Ids had no bits left for a digest of their file. With [payment keys](../payment-keys.md) the ledger has the digest of every file, so no file is forgotten.
A file of 0.2.0 whose journal was lost before the upgrade still has only its ids. A part of it gets true statuses, since `DU01` for a file that has paid would be worse.

## Tests

`BankFileEnquiriesIT.aFileThatWasOnlyOpenedKeepsItsIdAndIsFinishedOrCancelledElsewhere`, and `BankFileReplicasIT`.
