# B552: a log that was cut under load went on taking confirmed writes

Found by a tester of the store's fix for [B516](B516-emptied-disk-stays-ready.md), on real processes.

## How it showed

The logs of twelve nodes and a gateway were cut to length 0 under load, as `truncate -s 0` and logrotate's `copytruncate` do. Every node stayed `ready`, and 1,505 more transfers were confirmed.
After a stop and a start, all nodes were damaged and at height 0, though 20,158 transfers had been saved.

## Cause

RocksDB goes on writing at its old offset, and leaves a hole of zeros before it. So the log grew, which was all that the store asked. A replay ends at the hole.

## Fix

`CurrentLog` remembers the 16 bytes that the log last ended with. After each write, each second and at a close, they must still be there, and the log must not begin with zeros. A cut inside the write that is being synced [needed another check](B579-a-cut-inside-a-write.md).
The log is then replaced from memory, as a deleted one is, before the write is confirmed. A mismatch costs a flush, and does not halt the store.

## Cost

One more open file for each store, and three small reads from the page cache for each group of writes. The effect on speed was not measured.

## Tests

`DeletedFilesTest.aWriteAfterTheLogWasCutIsKeptWithAllBeforeIt`, whose three cases fail without the fix. The tests of a log that is in place guard against false alarms. In the tester's run all thirteen stores now mended, none was damaged after the restart, and the audit agreed.

## Attempts to break it

Only the author's, so far. A kill between the cut and the next look still loses the log, and the next opening reports the damage. Bytes that are overwritten in the middle of a log are found only then, like rot.
