# B3240: packs that a recovery gave up passed for true, and new pieces were deleted

**Fixed.** Found on real processes by independent testing of storage after recoveries, by a model.

**How it showed.** The members forced a recovery from old backups of the executors, and a holder started with its files but without its database. It signed for its piece of a new transfer, never packed it, deleted it a minute later, and said `verified`.
With all four databases set aside, the saved transfer's batch existed nowhere.

**Cause.** An empty database took every pack on the disk for a closed and sound volume, and nothing compared a pack with the chain. The holder packed nothing at those heights.
Its sweeper then deleted the pieces of the time that the old packs and the new ones seemed to cover together.

**Fix.** Only the chain closes a volume, and [a pack counts once it is linked to the chain](../linked-packs.md), which also has the options and the costs. The sweeper goes only by linked packs, so its run of volumes is one stretch of that chain.

The same mistake had three other forms. Old packs could be restored beside a newer database. Orderers and executors could go back to snapshots and seal a second branch. A holder that had gone back to block 0 kept its closed volumes through a recovery.

A holder that the others had outrun went back to a sealed block of the present epoch, where it could store an ordered batch as new, and let it expire. It now goes back to block 0. That was found by reading, and has no test of its own.

**Tests.** `GivenUpPacksTest`, and the planted bugs `given-up-pack-counts` and `unlinked-pack-counts`. The earlier tests of recoveries had no closed volumes, and their holders served from memory.
