# B2066: a sector that could not be read was never mended

Suspected from reading, and shown by independent testing, by a model.

## In a node's database

Reads of one sector of a holder's table gave `EIO`. The node stayed halted, and said that it would resume once its disk worked. Every error of the system counted as passing.

After a failure the host now reads the files that it may have been about, and stays halted while one cannot be read. If that lasts for 30 s and the disk still takes a synced write, it is damage.
The [salvage](../salvage.md) reads such a file from a copy that has zeros for the bad sectors, and keeps the original. A file that does not open is never damage.

Counting RocksDB's errors was rejected. Their words depend on the locale, and after each restart the node would say `ready` until a reader met the sector again.

It costs a halt of 30 s for each file with a bad sector. In `DatabaseSalvageTest`, `aSectorThatCannotBeReadIsWaitedForAndThenCostsOnlyItsPieces` and `aFailureIsDamageOnceItsFileHasStayedUnreadable` test it.
Both failed when every error was made to count as passing again.

## In a key cache

[B2067](B2067-sound-key-cache-deleted.md) has that half's fix and its test.
