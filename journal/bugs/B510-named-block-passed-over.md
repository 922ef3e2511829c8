# B510: a joint recovery replaced a final block that the survey had named

Found by a tester of the ordering fixes, on real processes.

## How it showed

A block was notarized and also nullified, and became final through a descendant. One executor ran it and was restarted, and three of four orderers lost their disks. The fourth held the block, so [the survey](B40-restore-from-backups.md) passed.
The three started first, built on the block's parent, and finalized another block at its height. The honest executor signed a second root there, and was convicted. No saved transfer was lost, since a seal needs the block's own finalization.

## Cause

The survey took a named block for safe if one disk held it. But Simplex lets a leader pass over a nullified view. Only the descendant's finalization forbade that, and it was lost.

## Fix

After a survey the plan names T, the view of the last block of the held chain. Every orderer, even a whole one, deletes the nullification of T and its votes and certificates above the fence, and is fenced.

- No certificate of the nullification is left, and none can be made: no orderer signs a vote at or below its fence, or sends one again.
- No block above T is notarized on any disk, and no vote is left that could notarize one.
- So the first new block has T as its parent, and every later one extends it. Each named block is that block or an ancestor.

Refusing only when the named block's view is nullified would not have been enough. A rival may have been notarized under a nullification that is now lost, or a quorum may have stored votes for one. It would also have left no way back.

## Cost

After a survey, whole orderers are fenced too, and refuse their older backups. Ordering waits until an orderer that holds the last block has started. If such a try is abandoned, an orderer that was whole counts again only with `--never-restored`.
No format changed, but every operator must run the same version of `node recover`.

## Tests

The four cases of `NamedBlockStandsTest` each finalized a rival before the fix: the one above, going back to such a block, a notarized rival, and stored votes for one.

## Attempts to break it

The tester's script was run again on real processes, and met the same state: the restarted executor named a block that was notarized and nullified, and that one disk held. The three waited for the fourth, the block stood, and there was no evidence against anybody.

By reading only: an executor that loses its disk, or its last unsynced record, no longer names a block that it attested. If an orderer holds that block below T, it stands all the same. If none does, it is given up. It was not sealed, but a peer that
still remembered the attestation could accuse that executor. That is [B551](B551-given-up-blocks-in-other-layers.md).

On real processes, a tester then tried the first attack with two abandoned tries added. That held, but the tester found [B550](B550-abandoned-recovery-left-a-quorum-armed.md) and [B551](B551-given-up-blocks-in-other-layers.md).
