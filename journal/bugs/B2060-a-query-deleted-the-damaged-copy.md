# B2060: a database that was set aside was deleted within seconds, with gigabytes free

Found by independent testing of storage and disks, by a model.

## How it showed

On a disk with 7 GiB free, an orderer and an executor each deleted `damaged-first` three seconds after making it.

## Cause

`hasRoomFor` deleted damaged copies until its answer was yes, and `ClosedHistory` asked it for 8 GiB merely to pace a refill. It also deleted them when that could not free enough.

## Fix

- `hasRoomFor` changes nothing. It counts the room of salvaged copies, and only a write that needs that room deletes one, if that frees enough.
- Nothing is deleted before it has been [salvaged](../salvage.md). A `damaged-*` folder of an earlier release is salvaged at the next start.

A file that could not be read whole [stays longer](B2241-a-salvaged-copy-went-unreplaced.md).

## Cost

A copy that an earlier release left costs one salvage, during which the node is halted.

## Tests

`HistoryFolderTest.aSalvagedDatabaseIsKeptUntilAWriteNeedsItsRoom` replaces a test that demanded the deletion by a query. `DatabaseSalvageTest.whatAnEarlierReleaseSetAsideIsSalvagedOnce`.
Both failed when the fix was undone for a trial.
