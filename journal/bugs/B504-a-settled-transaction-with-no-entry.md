# B504: after a restore, a key that had defined an asset was answered `refused:already-exists`

Found by a tester of the payers' fixes, on real processes.

## How it showed

`POST /v1/operations` with only `define-asset` settled. After a restore of `gateway/`, its retry was signed anew and refused, with `retry: new-key`. No money moved, but that broke P50 and P52.

## Cause

A restored journal finds what made an entry, and what was refused. Defining an asset makes no entry.

## Fix

An id whose lowest 14 bits are all set asks to be listed: the pages of refusals have its result even if it settled. The gateway gives such an id to a request that only defines assets.
The journal keeps those results apart from the refusals, and the gateway treats them as it does forgotten entries. So a retry gets the first outcome, and another request under the key gets `key-forgotten`.

An executor stores no mark of which results made entries, and could not verify one that a peer gave it. The id is in the result, so every executor gives the same page.

## Cost

The rule for a page has changed within protocol version 2, which is not released. Executors from before and after it disagree on a page with such an id.
One random id in 16,384 is listed needlessly. A member can have all its ids listed, which costs readers as much as having them all refused.
A key that defined an asset before this change is not recognised by a copy that lacks it.

## Tests

`RestoredJournalsIT.onACopyOfAllTheFoldersNothingIsPaidTwiceAndEveryRetryGetsItsOutcome` now defines an asset, and fails without the fix.

## Attempts to break it

The tester's script was run again, and the retry got the first id and height.

On real processes, a tester then tried eleven keys, with mixed, refused and changed requests. It held.
