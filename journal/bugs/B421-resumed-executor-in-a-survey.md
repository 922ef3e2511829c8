# B421: an executor that was resumed from memory passes for caught up in a survey

Found by a reviewer who was trying to break an earlier fix.

**It now takes five executors that lie or forget,** which is more than the layer survives. [The survey](../recovery-from-logs.md) needs nine logs that end on one block, and nine synced every attested block, so five are in both sets.
The marked test resumed every executor, which no rule can survive. `RestoredOrderersTest.anExecutorThatWasResumedFromMemoryHidesNoSavedBlock` and `itIsRefusedUntilAnExecutorThatRemembersTheBlockAnswers` replace it with f of them.

The rest of this page describes the state before that.

## How it showed

In the simulator every executor was paused, and its twin sealed a transfer in a block that only three of four orderers held, and that no storage node saw. Those three were restored from backups, and the executors resumed.
[The survey](B40-restore-from-backups.md) allowed the recovery, which would have gone on without the saved transfer. It takes n−f lost orderers, and that no storage node or executor remembers the block.

## Cause

An executor that has covered its start says that it has forgotten no block. One that is resumed from a snapshot has its old memory, and says the same.

## Fix

None in the node. A resumed executor has the same bytes and finds the same broken links as one that was paused and cut off, and has forgotten nothing. No peer need have seen a difference that it still remembers.

A storage node [waits again when its links break together](B180-resumed-from-memory.md), and an executor could do the same. But it could not cover that new start while ordering is halted.
A cut in the network during the halt would then refuse the recovery for good, with every block at hand, and machines that were resumed together would still keep their links. So that was not built.

Only the operator knows, and the recovery trusts every operator already. Its first step now says to restart such an executor, which then counts as one that may have forgotten.

## Cost

None.

## Tests

`RestoredOrderersTest.itIsRefusedIfTheExecutorsThatSealedABlockWereResumedFromMemory` is expected to fail. The case after it restarts them, and the recovery is refused.
