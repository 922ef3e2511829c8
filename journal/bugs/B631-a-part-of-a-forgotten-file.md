# B631: a part of a forgotten file does not get `DU01`

Found by the second reader of a test that the fix of [B602](B602-one-msgid-in-one-second.md) had changed.

## How it showed

A journal has forgotten a file with two payments. A file with only one of them, under the same `MsgId`, gets `ACSC` for it. P68 promises that it is rejected whole. The status is true, and nothing is paid twice.

## Cause

B602's fix. Two folders that each pay one payment under one `MsgId`, in the same second, leave the same ledger as one file with both.

## Fix

None. With today's ids a journal must either reject a file that has paid, which is B602, or give statuses to a part of a file. The first is worse, since its sender may pay again by other means, so B602's fix stays.
Ids with a digest of their whole file could tell the two apart. That was not tried: their bits are all in use, for the `MsgId` and for the payment.

## Cost

None.

## Tests

`RestoredJournalsIT.WhenAnotherCopyHasPaid.aPartOfAForgottenFileIsRejectedUnderItsMessageId` is expected to fail.

## Attempts to break it

There is no fix to break.
