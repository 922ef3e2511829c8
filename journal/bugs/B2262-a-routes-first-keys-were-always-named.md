# B2262: a route with several keys could not pay unless its owner's gateway had the first ones

Fixed. Suspected from reading, and then shown by a test, by a model.

## How it showed

A route's accounts needed one of two keys, and the owner's gateway had the second. A payment got `no-route`: "this gateway does not sign for the route with that key". No money moved.

## Cause

A body names its signers, and the payer always named the first keys of `out`.

## Fix

When the owner says that it lacks a key, `PaymentRouter` names the next one, until too few are left.
A request that lists the owner's keys would save the refusals, but was rejected, since an owner on the last release could not answer it.

## Cost

One refusal in each request for each key that the gateway lacks, if that comes before those that it has.

## Test

`InterbankIT.aRouteWithSeveralKeysIsSignedByThoseThatItsOwnersGatewayHas` failed without the fix.
