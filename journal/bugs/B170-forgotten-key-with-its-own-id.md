# B170: a forgotten key whose caller chose the id could pay again under another id

Found by a reviewer who was trying to break an earlier fix.

## How it showed

By argument, and then in a test of the journal. A request with an `id` of its own is paid, and the journal goes back to a copy from before it. The same key then comes
with another `id`, or with none. That request is signed and paid, where it would have been rejected as a reuse of the key. A retry with the same `id` pays once.

## Cause

The ledger knows a key only by the fingerprint in an id that the gateway made. The caller's id, reference and memo leave no room for one.

## Fix

None is possible once such a request has been paid under a key of free text: the journal and the ledger are exactly as if it had been paid under any other key. So that request is now refused.
The key of a request with ids of its own must begin with `id:` and the latest of them, and no other request may have such a key (`ChosenIds`). The key thus bounds the time of all that can
be signed under it. A restored journal signs nothing until every earlier id has expired, so whatever it then signs under such a key is the first transaction again, or cannot run.

## Cost

**Callers that choose ids must change their keys,** or get `bad-idempotency-key`. A bulk has ids for all its transfers or for none. Keys that the journal already has are served as before.

## Tests

`GatewayTest.aKeyNamesTheLatestIdThatItsCallerChose` has the rule, and five of its six cases failed without it. `RestoredJournalsIT` pays under such a key, restores all the folders, and sends the key with another id,
with none, and with the same. These replace the test that was expected to fail, which signed through the journal alone what the gateway now refuses.

## Attempts to break it

A second reader found no way round the rule, by reading. The console and the TypeScript client send no `Idempotency-Key`, so it refuses neither. `scripts/check-integrating`, `scripts/smoke-clients` and a short run of `scripts/nemesis` passed.
By reading: the same key and id with another payer is signed after a restore, and is answered `expired` where it would have been `key-reused`. It cannot run.
