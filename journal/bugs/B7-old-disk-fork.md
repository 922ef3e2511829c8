# B7. An orderer on an old disk voted again, and forked the chain beside a third of liars

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

The network was split, with f liars on both sides. One honest orderer's data was restored without `node fence`, and it came up on the
other side. It said `ready`, voted again in views that it had voted in, and honest orderers served two blocks at one height.

## Cause

A start took the disk for current unless one of the first n−f−1 peers to answer showed a lost vote. Those peers may be f liars and f
honest nodes that lag. No rule among the orderers can do better ([B75](B75-machine-snapshot.md)).

## Fix

An orderer keeps a *vote mark* outside its data folder, in `mark/` beside its key.

1. Every sync that lets a vote leave gets a stamp: a number drawn at random at each start, and a count.
2. The disk is synced first, with that stamp and with the stamp that the mark was last known to hold. Then the mark is synced. Then the vote leaves.
3. A start trusts the disk only if the mark lies between those two stamps. A crash at any point leaves it there.
4. A mark that is later, earlier, missing or damaged means a loss, and the node takes a fence. That verdict is not written down, since the
   next start would reach it again. So a mark that was only not mounted can still be put back.
5. A mark that cannot be read or written is a failing disk. The node signs nothing, and tries again every second.

| Considered | Why not |
|---|---|
| A lease, written every so many views | A copy from within the lease passes (`mark-as-lease`). Skipping the rest of the lease at each start halts a cluster that lost power |
| A counter | After one restore, two histories of the disk use the same numbers (`stamps-reused`) |
| Both writes at once | A crash can leave the mark ahead, which looks like a loss, on all nodes together (`mark-before-disk`) |
| Binding the data to its folder's inode | It misses a file system that is rolled back in place, and fences a node that was only moved |

## Cost

- One more sync before each vote, and so three on a block's way. On ext4 on a busy virtual machine, overwriting and syncing 20 bytes took
  0.19 ms at the median, against 0.51 ms for appending to a log. The simulator charges the mark a whole sync ([it did not at first](../replaced-tests.md#the-vote-marks-cost-in-the-simulator)).
- In the simulator, with syncs of up to 4 ms, the longest wait for ordering was 114 to 117 ms over 16 seeds without the mark. It is 118 to 126 ms
  with it, and 127 ms in one test of a lying holder.
- An orderer that loses only its mark needs a fence, and counts as faulty until it is `ready`.
- The mark is one sector, overwritten in place. A disk that tears a sector leaves a damaged mark, which is safe, but costs a fence.
- The disk has a new record, a node's folder has `mark/`, and the systemd unit lets the node write there.

## Tests

- `OldDiskTest` is the original case, at 4 and 31 orderers. `VoteMarkTest` has each rule, and power cuts on all nodes between the two writes.
- `VoteMarkFileTest` flips every bit of the file, and cuts it at every length.
- `LocalNetworkIT.anOrdererNoticesByItselfThatItsDataWasRestored` restores a real orderer while all its peers are paused.
- `spec/mark.pml` holds, and breaks without each rule. Its twelve searches take 9 s.
- The simulator no longer excuses a restored orderer's second vote, the evidence against it or an early `ready`, and `SweepTest` restores
  disks without forcing the fence.

## Attempts to break it

A second reader found no second vote while the mark stays out of the restore. These were followed through the code, and not run:

- A crash at each point of a first start, of `node create`, of a vote and of a fence. The mark stays within the disk's two stamps, or the node was already lost. A folder gets its key only after its mark.
- Each pairing of an old, current or empty disk with an old, current or missing mark. Only a disk that holds every vote that has left passes, or [a pair from one snapshot](B75-machine-snapshot.md).
- A full or failing disk under the mark. The node halts and keeps its verdict, and a write of an ended incarnation cannot overtake its successor's.
- A wrapper of the disk that forgets to pass the mark on. It throws as the node starts, so it cannot hide a loss.

One cost is larger than the list above says. A lost mark counts as a lost disk in [a joint recovery](B40-restore-from-backups.md) too, so if 21 orderers lose their marks at once, ordering halts until their operators
vouch for the data or survey the other layers. The key's folder must therefore not be one that a reboot empties.

The simulator's charge for the mark did not stand, and [was restored](../replaced-tests.md#the-vote-marks-cost-in-the-simulator).
