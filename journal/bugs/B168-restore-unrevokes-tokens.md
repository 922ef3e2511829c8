# B168: a restore of `gateway/` made revoked tokens valid again

Found by a reviewer who was trying to break an earlier fix.

## How it showed

The manual said so. In a test, a token's file was put back as it was before `token revoke`, and the token was let in.

## Cause

The only record of a revocation was in the folder that the manual says to back up and restore.

## Fix

`token revoke` also writes the record to `DIR/revoked-tokens`, outside the gateway's data, and that one wins. A restore of all of `DIR` is [B169](B169-whole-folder-unrevokes-tokens.md).

## Cost

Each request with a token looks for one more file, and `token revoke` must be able to write in `DIR`. Earlier revocations have no second record until they are repeated.

## Tests

`GatewayAccessTest.aRestoreOfTheGatewaysDataLeavesATokenRevoked`.

## Attempts to break it

By reading: a kill between the two writes confirms nothing. There is one second record for each name, so if a restore has freed a name, and a new token of that name is revoked, the older token's record was lost.
`GatewayAccessTest.aRestoreOfTheGatewaysDataKeepsGoodTokensAndLetsInNoneWhoseNameWasUsedAgain` showed that, and the marks of B169 fix it.
With the second record and the marks switched off, `aRestoreOfTheGatewaysDataLeavesATokenRevoked` failed.
