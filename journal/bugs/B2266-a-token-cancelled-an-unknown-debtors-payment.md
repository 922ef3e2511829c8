# B2266: a token for one account cancelled another account's pending payment

Fixed. Found by independent testing of a recorded history, by a model. It broke P60.

## How it showed

A `pain.001` had two debtors, and was opened while `ibans.csv` lacked the second. A token for the first then read the file's statuses, and cancelled the second's payment.

## Cause

A file's opening lists the debtors whose tokens may ask about it, and left out those that it could not look up. Since [B2043](B2043-a-replicas-lack-is-final.md), their payments stay pending and can be paid later.

## Fix

If a debtor's IBAN is unknown, the opening lists none, as it does for more than 11. Only a token for every account can then ask about the file or cancel it.
Refusing such a file from a limited token was rejected, since a replica that has the IBAN may be paying it.

## Cost

A limited token that mistypes its own debtor's IBAN cannot cancel that file by its `MsgId`. It still gets the statuses by sending the file again.

## Test

`BankFileEnquiriesIT.aDebtorWhoseIbanWasUnknownAtTheOpeningMayBeAnybody` failed without the fix.
