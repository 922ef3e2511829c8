# B2244: an executor said `ready` without a checkpoint that its peers had

Found by a model, by reading the code. It is what [B2071](B2071-complete-was-never-taken-back.md) left.

## How it showed

In the simulator, an executor had no room for its checkpoint, and stayed `ready`. So did one whose damaged checkpoint its silent peers had not supplied for 30 s.

## Cause

A failed write was not counted as a missed checkpoint. And any failed repair counted as proof that no peer has the part.

## Fix

A checkpoint whose write fails is missed, and is asked for 10 s later. A lack of room proves nothing about the peers. Only their refusals of a part can end the wait for it.

An executor is still `ready` without a checkpoint that at most f peers have, since it cannot believe them. A replay can do without it.

## Cost

An executor with no room for a checkpoint is `refilling`, and goes on signing.

## Tests

`CheckpointFilesTest`'s `anExecutorThatCouldNotWriteOrRepairOneIsNotReadyUntilItHasIt` and `silentPeersDoNotShowThatADamagedOneCannotBeRepaired` failed before.
