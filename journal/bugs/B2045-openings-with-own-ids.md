# B2045: openings with their own ids got `already-exists` through two replicas

Fixed. Found by independent testing of the gateway, by a model. It broke Q39.

## How it showed

Of 32 such requests, 16 were refused for a number that their caller never chose.

## Cause

The loser of a race for a number used up its id, so it could not try another.

## Fix

A number that the gateway chooses is a guard of the claim. The loser is then refused as `key-taken`, which leaves its id unused, and is signed again. A random distance was rejected, since it only makes the race rarer.

A claim has room for seven guards. A request with its own id can still lose its eighth number, or lose to a request that names the number.

## Cost

Each such opening adds a key to the member's log.

## Tests

`ReplicasIT.openingsWithIdsOfTheirOwnEachGetANumberToo` failed without the fix.

What it left was [B2221](B2221-only-seven-numbers-are-guarded.md).
