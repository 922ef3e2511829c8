# B2009: a token for one account read other customers' holds

Fixed. Found by independent testing of the gateway, by a model. It broke P60.

## How it showed

The 404 for a hold that does not exist had a proof, with the next lower hold in the clear.

## Cause

A proof of absence is the record before the missing one. Nothing compared that record with the token. The same held for missing accounts and assets, for statements, and for the proofs in a draft.

## Fix

`TokenGrant.mayRead` judges a proof by the record in it. A 404 leaves out a proof that the token may not read, and such a draft is refused. Leaving out every proof was rejected, since most tokens may read all. A record that the token may read still names the next record's key, which its hash covers.

## Cost

A token for certain accounts cannot verify some absences.

## Tests

`GatewayKeysIT.aProofOfAbsenceShowsALimitedTokenNoRecordOfOthers` failed without the fix.
