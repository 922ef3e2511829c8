# B750: a number at a bank of the same name was paid to a stranger in the ledger

Found in use. `Pain001` took two agents for one bank if eight chosen fields of the creditor's were among the debtor's. So the First National Bank of Omaha was that of
Johannesburg. [B673](B673-equal-codes-of-two-banks.md) and [B681](B681-one-number-in-two-clearing-systems.md) had each added fields to that list.

## Fix

There is no list. `BankAgent` compares every element of the two agents, after writing a BIC and an LEI in their standards' one form. An intermediary counts as the
creditor's agent does, and a number with an issuer, or a scheme other than `BBAN` or `GRANARY`, is somebody else's.

A file whose `CdtrAgt` says less than its `DbtrAgt` is now rejected too, and must give the scheme `GRANARY`.

## Tests

`Pain001Test.agentsAreComparedWholeAndTheirCodesAsTheirStandardsSay` and `aBranchAnIntermediaryOrASchemeCanMakeANumberSomebodyElses`.
