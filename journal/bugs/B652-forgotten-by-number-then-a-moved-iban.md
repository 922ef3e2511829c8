# B652: a forgotten payment by number is made again by an IBAN that has moved

Found by a tester of earlier fixes, by reading, and shown by a developer's test.

## How it showed

A file names its debtor by number, and is paid. The journal is restored from before that, and the debtor's IBAN is given to another account. A file with a new `MsgId`
names that IBAN and the same `EndToEndId`, and is paid from the other account. An `AM05` by that IBAN between the restore and the move does not prevent it.

## Cause

The notes of [B650](B650-paid-by-number-then-a-moved-iban.md) are lost with the journal. The ledger knows no IBANs, and an id has room for the tag of one name, which is the one that the file gave.

## Fix

A first fix had the journal note every holder of an IBAN, and missed a move that no copy had seen. Now the transfer itself uses [a payment key](../bank-files.md) under each IBAN of its debtor,
so the ledger has the link. The import of 0.2.0's payments can use only the IBANs that its journals and the table still show.

## Tests

`BankFileReplicasIT`, and `BankFilesIT.aPaymentByNumberIsARepeatByEachIbanThatNamedItsDebtorWhenItWasPaidOrRepeated`.
