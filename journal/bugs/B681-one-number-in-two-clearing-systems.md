# B681: two banks with one number in different clearing systems were taken for one

Found by the developer who fixed [B673](B673-equal-codes-of-two-banks.md), by reading.

## How it showed

`DbtrAgt` had the number 082001 in `GBDSC`, and `CdtrAgt` the same number in `AUBSB`, with no name. The creditor's number was then read as an account of the ledger, which would pay a stranger.

## Cause

`ClrSysId` was not among an agent's identifiers.

## Fix

It is now.

## Cost

If `CdtrAgt` names a clearing system and `DbtrAgt` does not, the payment gets `AC03`, unless its account has the scheme `GRANARY`.

## Tests

`Pain001Test.aClearingNumberIsOurBanksOnlyInTheSameSystem` fails without the fix.

## Attempts to break it

Another tester ran it on real processes. Different systems got `AC03`, and the same system was paid.
