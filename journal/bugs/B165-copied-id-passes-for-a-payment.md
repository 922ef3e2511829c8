# B165: a stranger's copy of an id made a restored gateway say that a key had paid

Found by a reviewer who was trying to break an earlier fix.

## How it showed

On real processes, a key's transfer was refused, and another account then paid under the same id. After a restore, the retry was answered `key-forgotten`:
"transaction ... settled under this key ... do not pay it again". Nothing had been paid under it.

## Cause

The fix of [B10](B10-restored-gateway-journal.md) knew a key's payments by their ids alone. Every member can read an id, and use it for an origin of its own.

## Fix

`TaggedIds` masks the fingerprint with a hash of the journal's secret and the origin. Under any other origin, the id matches no key.

## Cost

One more hash for each id. `POST /v1/operations` drafts twice, to learn the origin. Payments that were made before this change are not recognised after a restore.

## Tests

`RestoredJournalsIT.aRetryByARouteIsPaidOnceAndNeitherACopiedIdNorAnotherMemoPassesForAPayment` failed without the fix. `JournalRecoveryTest.aStrangerWhoCopiesAnIdHasNotPaidUnderItsKey` is the short case.

## Attempts to break it

By reading only. The gateway's mask needs its secret, so a stranger cannot aim an id at a key. The masks of `pay` and bank files are public, but there only the payer's own transactions count.
