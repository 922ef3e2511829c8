# B650: a payment that was made by number was made again once its debtor's IBAN had moved

Found by a tester of earlier fixes, on real processes.

## How it showed

A file named its debtor by number, and was paid. A second had the same payment by that account's IBAN, and got `AM05`. The IBAN was then given to another account,
and a third file paid it again. The second file was not needed for that. It broke P66.

## Cause

[B125](B125-moved-iban-paid-twice.md) noted a payment under an IBAN only if it was signed for a file that gave that IBAN.

## Fix

`FileJournal.decide` notes a payment, whether new or a repeat, under its debtor's number and all the IBANs that name the debtor then. No note replaces one of a signing that has paid or still may.

## Cost

One more record for each IBAN of the debtor, and a read before each is written. An IBAN's next holder cannot use, by that IBAN, an `EndToEndId` that the last one used by number.
A payment that the journal has lost has no such notes: that is [B652](B652-forgotten-by-number-then-a-moved-iban.md).

## Tests

`BankFilesIT.aPaymentByNumberIsARepeatByEachIbanThatNamedItsDebtorWhenItWasPaidOrRepeated` failed before the fix.

## Attempts to break it

By its author. The test has two IBANs of one account, one that is added later, and a refused payment of the next holder, which must not hide the first. The tester's script was run again, with and without its second file.

For another tester the fixed cases held. That tester once saw a payment by one IBAN made again by a second, which was given to the same debtor later and had then moved. The two files shared neither an IBAN nor an account. That was not followed up.
