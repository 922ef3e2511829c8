# B652: a forgotten payment by number is made again by an IBAN that has moved (open)

Found by a tester of earlier fixes, by reading, and shown by a developer's test.

## How it showed

A file names its debtor by number, and is paid. The journal is restored from before that, and the debtor's IBAN is given to another account. A file with a new `MsgId`
names that IBAN and the same `EndToEndId`, and is paid from the other account. An `AM05` by that IBAN between the restore and the move does not prevent it.

## Cause

The notes of [B650](B650-paid-by-number-then-a-moved-iban.md) are lost with the journal. The ledger knows no IBANs, and an id has room for the tag of one name, which is the one that the file gave.

## Fix

None. Two were considered, and neither was built. A tag of the account's IBAN would make a forgotten file's ids depend on the table, so a file that gave only numbers could lose its outcomes.
Taking any forgotten payment with the same `EndToEndId` for a repeat would reject other debtors' sound payments.

## Cost

A sender is safe if it names a debtor in the same way in all its files.

## Tests

`RestoredJournalsIT.WhenAnotherCopyHasPaid.aForgottenPaymentByNumberIsARepeatByAnIbanThatHasMoved` is expected to fail.

## Attempts to break it

There is no fix to break.
