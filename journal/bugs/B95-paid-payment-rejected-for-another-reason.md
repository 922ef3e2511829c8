# B95: a payment that had been made was rejected as if it had not

Found by a developer or a reviewer during the fixes. Which of them was not recorded.

## How it showed

A `pain.001` was paid, the debtor was rekeyed, and the sender exported the same payments under a new `MsgId`. The report said `AG01`, no key,
and not `AM05`, paid already. A sender that believes that pays by other means.

## Cause

`FilePayer` looked for an earlier transaction only for payments that had passed every other check.

## Fix

It now looks for every payment whose debtor it can name, finds out the earlier outcome first, and reports a repeat as one whatever else is wrong.

## Cost

A payment that lacks a key and also has a wrong currency or amount is now rejected for the latter.

## Tests

`BankFilesIT.aPaymentThatWasMadeIsARepeatEvenIfItCouldNotBeMadeNow`.

## Attempts to break it

Changing the table of IBANs broke it, and even paid twice: see [B125](B125-moved-iban-paid-twice.md).
