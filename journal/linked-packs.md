# A pack counts once it is linked to the chain

**The problem.** A holder knew a pack only by its number. A forced recovery gives the same numbers to other blocks, which led to
[B3240](bugs/B3240-given-up-packs-passed-for-true.md) and [B3241](bugs/B3241-a-forced-recovery-stranded-history.md). One set of volumes said both what was served and what was trusted.
So a holder either trusted too much and deleted pieces, or trusted nothing and served nothing.

**The decision.** Serving and counting are separate.

| A holder's files of a volume | Served | Count for `verified`, sweeping and pruning |
|---|---|---|
| Built or linked since the start | Yes | Yes |
| Found at the start, and not yet linked | Yes | No |
| Spare: the volume is not closed, or the node has jumped over it | Yes | No |
| A handover rules out their first block | No | No |

Serving needs no trust, since a reader checks a piece against its batch's root, and a stripe against a block that it knows to be final.
To link, `PackLinker` follows hashes down from the node's sealed block to the top pack, and then from head to head. Files of another branch make their volume absent, and it is built again.
Spare files that link are read whole, and take the place of a build. Only the chain closes a volume, so a holder without a database begins like a wiped one, and then adopts its files.

## Options that lost

None of these was built.

| Option | Why it lost |
|---|---|
| Judge a pack by the handovers alone | It misses a second branch within one epoch, and a history that retired keys forged |
| Store the links in the database | Old files can be restored beside a newer database |
| Serve nothing until it is linked | Linking needs a seal, a seal needs executors, and they may need the packs. That is B3241 again |
| Delete the packs that were given up | The base's volume has the only copy of the batches that it keeps |
| Teach every repair to read the old branch's stripes, where the base lies in a pruned volume | There are three kinds of repair. Building the old volume once more restores its proof file, and all three then work unchanged |

## What it costs

No format or message changed. After each start a holder reads every head once more, and fetches the blocks between its sealed block and its top pack, which are at most one volume's.
It is `verified` only after that, and `ready` as early as before unless it has met a loss. This was not timed on volumes of the standard size.

After a second branch within one epoch, a holder is not `ready` until the new branch has passed its old packs. It signs and serves meanwhile.
