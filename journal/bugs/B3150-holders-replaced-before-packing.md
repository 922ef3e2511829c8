# B3150: holders could be replaced before their successors had any share of the pruned blocks

**Fixed** before any release. Found by the chaos seeds 70000521, 70000585 and 70000627 on `dae879ecd`, each of which replaces most of four holders in a ledger that prunes.

A holder that follows the chain keeps a volume's pieces in its database until it packs them, and counted as complete and `verified` meanwhile. That was right while orderers kept every block.
But only a pack has a share of the *blocks*. Newcomers that had not yet packed a pruned volume let the leavers retire, whose disks were then deleted. Holders that were wiped in turn did the same.
The batches were safe, and so were the blocks while one honest archiver kept its disk. Had the archivers lost theirs too, that volume's blocks would have been gone.

It needs a holder that fetches a pruned volume piece by piece, and does not jump over it. So the ledger must be very young, `--keep` very short, or the holder without room for as long as `--keep`.

## Fix

In a ledger that prunes, a holder reports a handover as complete only once it has the packs of all volumes below the opening block. It is `verified` only once it has those below the height at which it caught up.

| Not chosen | Why |
|---|---|
| An unpacked volume below the floor counts as lacking | A newcomer may not have heard the floor yet, as in seed 70000627, and 20 liars can hide it |
| An unpacked volume that is older than `--keep` counts as lacking | With a short `--keep`, every holder would be `refilling` after every volume |

**Cost.** In a ledger that prunes, retirement and `verified` may wait for the packing of a volume that has just closed, which is spread over about ten minutes. `ready` waits for that only after a loss.

`PrunedVolumesTest`'s `leaversStayUntilTheNewcomersHavePackedWhatMayBePruned` and `aWipedHolderIsNotVerifiedUntilItHasPackedWhatMayBePruned` fail without the fix.
