# B125: a payment was made twice after its debtor's IBAN had moved

Found by a reviewer who was trying to break an earlier fix.

## How it showed

A `pain.001` was paid. The bank then gave the debtor's IBAN to a new account, and the sender exported the same payment under a new `MsgId`.
It was paid again, from the new account. With the IBAN gone from the table, it was rejected as if it had never been paid.

## Cause

The journal knew a payment only by its debtor's number in the ledger, which the sender never named.

## Fix

The journal also keeps a payment under the IBAN that the file gave, and either record makes a repeat of it. A token that is not granted the earlier debtor gets 403.

That left a [restored journal](B10-restored-gateway-journal.md), which learns its payments from the ledger, and the ledger knows no IBANs. On real processes, a restore and a moved IBAN
together paid twice. So a payment's id now holds a tag of the name that its file gave the debtor. `PaymentFingerprints` stores a forgotten payment under that tag, and under the
number and the `EndToEndId` that its entry shows. Either makes a repeat of it.

## Cost

A second record for each payment from an IBAN. Payments that an older release made have only the first. A forgotten payment is stored twice.
The tag has 28 bits since [B519](B519-a-forgotten-msgid.md), so of the pairs of debtors that use one `EndToEndId`, one in 2^28 has a payment rejected with `DU04` after a restore.

## Tests

`BankFilesIT.aPaymentIsARepeatThoughItsDebtorsIbanNowNamesAnotherAccountOrNone`. Without the fix its second file was `ACSC`.
`RestoredJournalsIT.onACopyOfTheJournalsAloneWhatTheyHaveIsServedAtOnceAndTheRestIsRecovered` repeats a forgotten payment with its IBAN moved, with it gone, and by its number. Without the tag, the first was `ACSC`.

## Attempts to break it

By reading only. Both records are written together, and a refusal under one does not hide a payment under the other. That reader found the case of the restore. Nobody else has tried to break its fix.
