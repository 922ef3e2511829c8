# B3214: an error told a limited token what any account holds

Fixed. Found by independent testing of the rules and of the connectors, by a model. It broke P60.

## How it showed

A token for one account sent `/v1/operations` a transfer with a wrong asset. The error named the true asset of any payer or payee.

## Cause

The operations were read against the ledger before the token was checked, and the reader's error names the asset.

## Fix

Operations are read through the gate, which gives a token for certain accounts a `wrong-asset` that names no asset. A payer that is not the token's gets 403 before the ledger is read, as at `/v1/transfers`.
Teaching the reader about tokens lost, because the commands share it and have none.

## Cost

Such a token is not told which of its accounts was wrong. It can still tell whether a payee holds its own asset, as any payment shows.

## Test

`PaymentGateIT.noErrorTellsATokenWhatAnotherAccountHolds`.
