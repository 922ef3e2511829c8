# B3268: a payment to a mistyped IBAN stayed pending for ever

**Fixed.** Found by independent testing of suspected failures, by a model, on real processes. It broke P18 and P67.

A `pain.001` named an IBAN with wrong check digits. Every try answered `PDNG`.

**Cause.** Every unknown IBAN was left to other folders, which might know it.

**Fix.** An unknown IBAN whose form or check digits are wrong is rejected, with `AC03` for a creditor and `AC02` for a debtor. The rejection uses the payment's key, so it is true whatever another folder's table has.

**An option that lost.** Refusing such an IBAN in `ibans.csv` too would stop all bank files of a member whose table 0.5.0 accepted. An IBAN that the folder lists is still paid.

**Cost.** An IBAN with wrong check digits can no longer be added to the table after a file has named it. A sound IBAN that no folder knows stays pending until it is added or cancelled.

**Test.** `BankFileEnquiriesIT.anIbanWithWrongCheckDigitsIsRejectedForGood`. That class's other tests now give their IBAN the right check digits.
