# B3384: a token for one account could test which asset any account holds

Fixed. Found by independent testing of the fixes to tokens and files, by a model. It broke Q34, and is B3214 by another route.

## How it showed

The token sent an `issue` to another member's account. A wrong guess at the asset got `wrong-asset`, and the right one got `not-granted`. A clearing's house, an issuer's freeze and a pretended opening told as much.

## Cause

Only an operation's `from` was checked before the operations were read against the ledger. The rights were checked afterwards.

## Fix

Such a token can have only transfers, returns and holds signed. `OperationsOrder` now refuses it every other type before the ledger is read, singly and in a bulk.
Checking each named account lost, because a pretended opening of the token's own number names no other account but a payee.

## Cost

The refusal names the type, and no longer the missing right. The token can still tell whether a payee holds its own asset, as any payment shows.

## Test

`PaymentGateIT.aRightGuessAtAnotherAccountsAssetIsAnsweredLikeAWrongOne`.
