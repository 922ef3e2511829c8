# B581: garbage across two blocks of a log still made the opening spin

Found by a tester of the last fixes, on real processes.

## How it showed

With 64 KiB of an orderer's log overwritten, it neither listened nor ended. That broke P20 and P74.

## Cause

The walk of [B577](B577-a-flipped-kind-of-record.md) ended at the first torn record, but RocksDB's reader goes on with the next block.

## Fix

So does the walk.

## Cost

None.

## Tests

`DamageSweepTest.garbageThatCoversTheStartOfABlockIsFound`.
It failed without the fix, and the tester's script was run again. Nobody else has tried to break the fix.
