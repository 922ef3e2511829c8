# B930: an orderer says `ready` just before the boundary fences it again

Fixed, and never released. Found by chaos seed 263, once runs drew amendments.

## How it showed

Four orderers were wiped in turn, each once the last said `ready`. One said so 110 ms after its wipe, just as an epoch ended, and the next was wiped.
The first then entered the epoch and recorded a loss. Two of four now needed a fence, which takes three intact peers, so ordering halted for good.

## Cause

An orderer is ready only with a final block at or above its fence. An opening block has the next epoch's view, so it is above every fence of the old epoch.
But entering compares the fence with the view of that block's *parent*. The design argued that a node which is fenced again "was not yet `ready`", and the code did not keep to that.

## Fix

Until the orderer has entered, `OrderingReadiness` counts the opening block as its parent.

## Tests

`BoundaryFaultTest.anOrdererIsNotReadyWhileTheBoundaryIsStillToFenceItAgain`, which halts without the fix.
