# B553: an orderly stop threw away what a deleted log had held

Found by a tester of the store's fix for [B516](B516-emptied-disk-stays-ready.md), on real processes.

## How it showed

On a quiet ledger all logs were deleted, and SIGTERM followed at once. At the next start all twelve nodes were damaged and at height 0, though 14,235 transfers had been saved. With 3 s before the signal, nothing was lost.

## Cause

The store looked for its log after each write and each second, but not when it closed. RocksDB does not flush at a close.

## Fix

`RocksStore.close` looks too, and saves a deleted or cut log anew. If that fails, it warns and closes, and the next opening judges what is left.

## Cost

One look at each close, and a flush only if the log is lost.

## Tests

`DeletedFilesTest.aCloseSavesWhatALostLogHeld`, whose two cases fail without the fix, and `aCloseLeavesALogThatIsInPlace`.
The two earlier tests of a deleted log would now pass by the close alone, so they also read the folder before it. In the tester's run all thirteen stores now mended, and nothing was lost.

## Attempts to break it

Only the author's, so far. A log that is deleted while its store is closed, or just before a kill, has no copy in memory. The next opening reports that damage.
By reading, so it is with a log that RocksDB has just left for a newer one, if the stop comes before its flush has ended.
