# B1140: a node on a disk that was over half full could not repair itself

## How it showed

After one bad sector, a node set its database aside and began to fetch everything again. The disk filled before that ended, and the node halted until its operator deleted the copy.

## Cause

All history was in the one database, and the damaged copy was never deleted.

## Fix

Closed history is in [files](../packs.md), which are repaired singly. A damaged database is still set aside, and `DamagedCopies` deletes it when a file or the new database needs the room.

## Cost

On a nearly full disk, the operator may find no copy to inspect.

## Tests

`HistoryFolderTest.aSalvagedDatabaseIsKeptUntilAWriteNeedsItsRoom`, `PacksTest` and `PacksIT`.
