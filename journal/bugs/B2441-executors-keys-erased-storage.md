# B2441: executors' keys alone made every holder delete saved pieces

**Fixed.** Found by independent testing with lying nodes, by a model. It takes more executors' keys than the layer tolerates, but P12 says that the record survives that.

## How it showed

On 4/4/4 real processes, a program with two executors' keys answered the holders' request for a seal. It named an invented volume whose blocks ran from 1970 to next year, with a finalization that nobody had signed.
All four holders jumped to it, packed it, and deleted every piece that was not yet packed. They stayed on that chain after restarts, and `audit` could not finish.
One expelled key and the one tolerated liar did the same to holders that had missed the handover.

## Cause

`PieceDeleter` checked only the executors' half of a seal. That was enough while a seal merely confirmed a block that the node had followed. `ChainJumper` later came to take blocks on its word.

## Fix

A holder checks a seal as a client does, finalization and all. The two places that delete or skip by a seal's time now take it from the block, since a seal of the first epoch has no header to vouch for it.
The only other use of the executors' half alone is evidence against one of them.

Each seal now costs a holder the orderers' signatures too, on a worker, about twice a second.

With the keys of a quorum of an ended epoch's orderers as well, the same harm should still be possible at a holder that lacks the handover. No check can tell that chain from a true one.

## Tests

`ExecutorsAloneTest`, and the postdated case of `SealedDeletionTest.aSealAtTheMomentOfTheExpiryDeletesNothing`. Both failed before the fix. Both cases on real processes were run again, and lost nothing. The jump's use of the block's time has no test of its own.
