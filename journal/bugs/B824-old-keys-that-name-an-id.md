# B824: An old key that named the caller's own id could be cancelled after it had paid (fixed)

## How it showed

If no imported journal had a key of the form `id:UUID`, a look-up called it unused, and it could be cancelled, though it had paid.

## Cause

Such an id is the caller's, so it has no fingerprint, and leaves no trace of its key.

## Fix

If the id is older than the upgrade, both get `key-forgotten` until the request is repeated.

## Tests

`StaleOldJournalsIT.aKeyThatNamesAnOldIdIsNeitherCalledUnusedNorCancelled`.
