# B2046: TypeScript never answered for a cancelled key, and took the key `..` for unused

Found by independent testing of the clients, by a model. The second half was first noted by reading.

## How it showed

For a cancelled key, `keyOutcome` polled for 30 s and `transfer` was `unknown` for ever. After the key `..` had paid, `keyOutcome` got a 404.

## Cause

A cancellation has no transaction that the client could check. A URL's parser takes `..` in a path for a folder, even as `%2E%2E`.

## Fix

[B2030](B2030-typescript-believed-any-receipt-for-a-key.md)'s voucher covers a key that ran nothing, which gives the new status `cancelled`. A reply that can never prove more, as for a bulk's key, is `unknown` at once.

The gateway also takes the key as `/v1/keys?key=`, and its `Location` uses that for `.` and `..`. Refusing those keys would have left the ones that have paid without an answer.

## Cost

None beyond B2030's.

## Tests

The last two of `test/network/keys.test.ts`, which failed before.
