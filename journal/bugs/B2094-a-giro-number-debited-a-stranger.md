# B2094: a debtor's giro number debited a stranger's account (fixed)

Found by independent testing of the back office and its connectors, by a model.

## How it showed

`DbtrAcct` had the scheme `BGNR` and an issuer. The ledger account with those digits was debited.

## Cause

Only a creditor's scheme and issuer were looked at.

## Fix

One method now reads both parties' numbers, and a foreign debtor gets `AC02`. The file's digest and the keys of 0.2.0 still write every debtor's number as the ledger's, or a file that had been paid would have become another. Repeats are looked for under that number too: the first fix gave `AC02` to a payment that had been made.

## Cost

A generator that gives a ledger account an `Issr` or a scheme of its own must name the scheme `GRANARY`.

## Tests

`BankFileEnquiriesIT.aDebtorsNumberUnderAnotherSchemeOrIssuerDebitsNobody`, which failed without the fix.
