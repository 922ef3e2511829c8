# B652: a forgotten payment by number is made again by an IBAN that has moved (open)

Found by a tester of earlier fixes, by reading, and shown by a developer's test.

## How it showed

A file names its debtor by number, and is paid. The journal is restored from before that, and the debtor's IBAN is given to another account. A file with a new `MsgId`
names that IBAN and the same `EndToEndId`, and is paid from the other account. An `AM05` by that IBAN between the restore and the move does not prevent it.

## Cause

The notes of [B650](B650-paid-by-number-then-a-moved-iban.md) are lost with the journal. The ledger knows no IBANs, and an id has room for the tag of one name, which is the one that the file gave.

## Fix

In part. With each file that is sent to be paid, also during a recovery, `IbanHolders` notes the account of every IBAN in the table, and it forgets none.
A payment by IBAN is looked for among the forgotten payments of all those accounts. That cures the case above, whether the journal saw the table before the restore or after it.

It fails if the journal never saw the IBAN name the first account: the IBAN was given after the copy was taken, or the whole journal was lost, and it moved before the next file.
Then neither the journal, the table nor the ledger links the two.

Two other fixes were not built. A tag of the account's IBAN would make a forgotten file's ids depend on the table, so a file that gave only numbers could lose its outcomes.
Taking any forgotten payment with the same `EndToEndId` for a repeat would reject other debtors' sound payments, even if the creditor and the amount had to agree, as they do for a rent or a fee.

## Cost

One record for each IBAN, a hash of the table for each file, and a read for each IBAN when the table has changed. The records are new notes, and no stored layout changed.
An IBAN's holder cannot use, by that IBAN, the `EndToEndId` of an earlier holder's forgotten payment, even one that was made after the move.
A sender is safe if it names a debtor in the same way in all its files.

## Tests

In `RestoredJournalsIT.WhenAnotherCopyHasPaid`, `aForgottenPaymentByNumberIsARepeatByAnIbanThatHasMoved` fails without the fix. `aForgottenPaymentByNumberIsARepeatByAnIbanThatMovedUnseen` is expected to fail.

## Attempts to break it

By its author. The next holder's own payment and another debtor's equal one are still paid, and the forgotten file keeps its outcome. The marked test breaks it.

For another tester, a repeat by a moved IBAN got `DU04`, and a new payment was made.
