# B2067: a sound key cache was deleted

Fixed. Found by independent testing of a recorded history, by a model. It broke P83.

## How it showed

A gateway read all its keys anew after it had started beside a lagging executor, or on a full disk.

## Cause

An empty page counted as proof of another ledger, and any failure to open as damage.

## Fix

An empty page is asked for again at the present height. A shortage of space or of open files keeps the cache, since a new one would meet it too.

The opposite mistake was the key cache's half of B2066: a sector that could not be read counted as passing for ever. Any other failure of the disk now has the cache read anew when it comes a second time.

A payer whose cache folder was deleted went on without its lock, so a second could share the folder. It now takes a lock again before it opens or empties a cache.

## Cost

Two passing failures of a disk in one process's life cost a reading of the keys.

## Tests

In `PaymentKeysTest`, `anExecutorThatLacksTheLastUseCostsNoCache` and `aPayerWhoseFolderWasDeletedLocksItAgainBeforeItOpensACacheThere` failed without the fix. So did `aCacheIsReadAnewOnlyIfItsDiskFailsAgainAndIsNotFull`, for the full disk and the unreadable sector.
That test throws the disk's errors on the follower's thread, and has no failing device.
