# B3381: a limited token could not use what its own transaction made

Fixed. Found by independent testing of the fixes to tokens and files, by a model. The fix of B3210 brought it to tokens that only expire.

## How it showed

A token with `--may issue,open,pay --expires +30d` defined an asset, opened an account and issued to it in one transaction, and got `unknown-asset`. Release 0.5.0 settled that. A token with a ceiling or a daily limit failed in that release too.

## Cause

`SpendingTotal` asked the ledger's proofs for each account's asset and each asset's scale. They lack what the transaction creates.

## Fix

It asks the draft's `ReferencedRecords`, which also knows the accounts, assets and holds that the transaction makes. A body cannot gain by lying there, since the ledger refuses all of a transaction that creates what exists.
Counting nothing for a token that only expires lost, because tokens with ceilings would have kept the bug.

## Cost

None.

## Test

`PaymentGateIT.aLimitedTokenUsesWhatItsTransactionMakesAndThatCounts`.

**A changed test.** `ForgedDraftsIT.aSpareProofIsCheckedToo` expected `unknown-hold`, since the gateway used a forged proof of a hold that the body places, and then checked it. The gateway now reads those terms from the body. So the same request gets `not-granted` for the true poster, and the test is `aSpareProofDoesNotOverrideTheBody`.
