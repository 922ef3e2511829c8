# B577: one flipped bit made the opening of a store spin for ever

Found by the check of the promises, on real processes.

## How it showed

`scripts/nemesis`, with seed 70614, flipped a bit in the `MANIFEST` of a journal of files. The gateway then neither listened nor ended for 13 minutes. The same flip in an orderer's `MANIFEST` or log made it hang too. That broke P20, P59 and P74.

## Cause

The bit turned a record into one of the kinds that only a recycled log has. RocksDB's reader loops on such a record, before it looks at the checksum.

## Fix

Before RocksDB reads a store, `LogRecords` walks its logs and lists of files. A record of such a kind is damage.

## Cost

Each opening reads the logs once more. The time was not measured.

## Tests

`DamageSweepTest.aFlipOfAnyBitInTheKindOfARecordIsFound`.
The tester's script was run again: both flips were called damage, and the orderer started.

## Attempts to break it

A tester killed all twelve nodes twice, and tore a log's tail, with no false damage. But garbage still made the opening spin, which is [B581](B581-garbage-across-a-block.md).
An unsynced tail of garbage that has such a kind is called damage. That takes a file system that shows stale blocks.
