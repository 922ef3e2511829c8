# B2801: `clearing draft` never checked its creditors

Fixed before its release. Found by independent testing, by a model. No money was at risk.

## How it showed

A row paid an account that did not exist, or paid dollars to an account of wheat. The command wrote a draft, whose words said that the account gets the dollars. Only the ledger refused it, after signing, and named one account for each try.

## Cause

The command read the houses and their holds, and no other account. A wrong debtor showed, but only as one that had set nothing aside.

## Fix

It reads every account that the file names, as `pay` does, and refuses the file with the lines of those that are missing or hold another asset. That covers debtors too.
A frozen or closed account is left to the ledger, because the documented remedy keeps that account's rows in the file.

## Tests

`ClearingIT.aDraftNamesEveryAccountThatIsMissingOrHoldsAnotherAsset`. It was not run without the fix.
