# B824: An old key that named the caller's own id could be cancelled after it had paid (fixed)

## How it showed

If no imported journal had a key of the form `id:UUID`, a look-up called it unused, and it could be cancelled, though it had paid.
By reading: one whose id was dated far ahead would have held up the upgrade until then.

## Cause

Such an id is the caller's, so it has no fingerprint, and its time is whatever the caller chose.

## Fix

If the id is older than the upgrade, both get `key-forgotten` until the request is repeated. The import leaves out ids that lie ahead, which run at most once anyway.

## Tests

`StaleOldJournalsIT.aKeyThatNamesAnOldIdIsNeitherCalledUnusedNorCancelled`. The id that lies ahead was tried on real processes.
