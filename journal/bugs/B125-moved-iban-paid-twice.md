# B125: a payment was made twice after its debtor's IBAN had moved

## How it showed

A `pain.001` was paid. The bank then gave the debtor's IBAN to a new account, and the sender exported the same payment under a new `MsgId`.
It was paid again, from the new account. With the IBAN gone from the table, it was rejected as if it had never been paid.

## Cause

The journal knew a payment only by its debtor's number in the ledger, which the sender never named.

## Fix

The journal also keeps a payment under the IBAN that the file gave, and either record makes a repeat of it. A token that is not granted the earlier debtor gets 403.

## Cost

A second record for each payment from an IBAN. Payments that an older release made have only the first. So do those that a
[restored journal](B10-restored-gateway-journal.md) has learnt from the ledger, which does not know IBANs.

## Tests

`BankFilesIT.aPaymentIsARepeatThoughItsDebtorsIbanNowNamesAnotherAccountOrNone`. Without the fix its second file was `ACSC`.

## Attempts to break it

By reading only. Both records are written together, and a refusal under one does not hide a payment under the other. The gap that "Cost" names is real: a restore and a moved IBAN together can still pay twice, and no test shows it.
