# B579: a log that is cut inside the write that is being synced passes for whole

Found by a tester of the store's fixes, on real processes.

## How it showed

**Open.** Under load, the last 1 or 16 bytes were cut off a log just after it grew. The node stayed `ready`, and was damaged at its next start, when it recovered from its peers. That breaks P73.

## Cause

[B552](B552-a-log-cut-under-load.md)'s check samples the log's end after the write has returned, so a cut during the sync becomes the expected end.

## Fix

None has been tried. The check could demand the exact length, which follows from the batch's size and RocksDB's framing.

## Cost

None.

## Tests

`CurrentLogTest.aCutWhileAWriteIsSyncedIsNoticed` is expected to fail for a cut of 16 bytes.
