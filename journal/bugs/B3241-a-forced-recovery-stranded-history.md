# B3241: after a forced recovery no holder served the ended epoch

**Fixed.** Found on real processes by independent testing of storage after recoveries, by a model.

**How it showed.** The members forced a recovery whose base lay below blocks that the holders knew to be sealed. Every holder had sound packs, and none served them. No holder became `ready`, `audit` waited for ever, and where the executors had to replay, no transfer was saved again.

**Cause.** A holder took a sealed block that a handover rules out for a forgery. It reopened every volume of that epoch, and served nothing from a reopened volume. That suits one fooled node, but a forced recovery does it to all at once.

**Fix.**

- A recovery reopens only the volumes that end above its base. The others are [linked to the chain](../linked-packs.md) again, and are served meanwhile. That page has the options and the costs.
- The old pack of the base's volume is served until the new one is published. If its proof file was pruned, the holders first restore that from the old branch's stripes.
- Before any file of that volume is replaced, its pieces are synced to the database. A crash between two files would otherwise leave a pack and proofs of different branches, from which nothing can be read.
- The pruning floor falls to the base's volume. It had stayed, so new volumes were packed without proofs before anybody had read them back.
- A build replaces an old proof file even below the floor. That was found by reading, and has no test of its own.

**Tests.** `GivenUpPacksTest`, and the planted bugs `reopened-pack-unserved`, `base-stays-pruned`, `base-replaced-unsaved` and `floor-outlives-a-recovery`.
