# B3219: `KeyedPayer` called the retry of a return another request

Found by independent testing of the clients and connectors, by a model.

## How it showed

An application returned part of a payment under a key, and repeated the call one block later. It got `KeyReusedException`, which invites a second return under a new key.

## Cause

The fingerprint covered the return's evidence, which has the newest seal.

## Fix

The fingerprint leaves the evidence out. The key's name is unchanged, so no stored key pays again.

Release 0.5 stored fingerprints that no later caller can make again. If a settled use does not match, `StoredReturns` reads the entries that its transaction made, and takes the call for a retry if they are exactly the request's returns and transfers.

## Options that lost

Taking any mismatch for a retry would break P51.

## Cost

A mismatch on a request with a return costs a statement of one block for each account. A key of release 0.5 whose return was refused, or came with other operations than transfers, is still called reused if the evidence differs. It pays nothing. Under such a key, a request that only leaves out an operation on other accounts gets the key's outcome ([B3376](B3376-a-shorter-request-was-called-a-retry.md)).

## Tests

`KeyedReturnTest` fails without the fix. On a real network, a key that release 0.5 had used gave its first answer to this release, and another amount under it was refused.
