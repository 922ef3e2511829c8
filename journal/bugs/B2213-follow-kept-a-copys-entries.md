# B2213: `follow` kept the entries of a copy of the ledger (fixed)

Found by independent testing of the clients, by a model.

## How it showed

`follow` ran against a rehearsal's copy, and then against the true ledger. It ended with 0, though the table had a credit that never was and lacked a true one.

## Cause

Only the network's hash was compared, which a copy shares.

## Fix

Whenever it connects, the follower fetches the last entry that the table has. It exits with 2 unless the ledger has that entry, with the same transaction, height and time. Replacing the rows was rejected, since the follower may be the one that points at the copy.

## Cost

One more page for each connection.

## Tests

`FollowIT.catchingUpSaysUntilWhenTheTableIsCompleteAndRefusesAnotherNetworksTable`.
