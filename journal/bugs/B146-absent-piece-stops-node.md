# B146: a storage node that lacked one piece stopped, and waited for its operator

Found by a reviewer who was trying to break an earlier fix.

## How it showed

Since [B4](B4-hole-in-the-store.md), the scrubber notices a piece that has vanished. The node then exited with code 65, where it should recover unaided.

## Cause

A repair needs the batch's certificate, which only the chain has. Setting the disk aside would have fetched it all again, but would let a bad release make every node throw its data away.

## Fix

The node records a loss, and follows the chain again from its start, with its pieces in place (`PieceStore.rewind`). It numbers afresh those that it finds, and rebuilds the others from its peers.
No piece is deleted. A crash on the way goes on from where it was.

## Cost

The node signs nothing and is not `ready` until it is back at the tip, and it reads each of its pieces once on the way. It goes on serving them. A batch that a node does not know costs one more lookup.
A piece that is there but does not match its root still stops the node. If the last piece of the index vanishes together with its entry, only the store's count of commits can notice.

## Tests

`AbsentPieceTest`, whose five cases failed before. It was not run on real processes.

## Attempts to break it

A second reader looked for a way to a deletion: an old piece that is sent again during the rewind, repairs and syncs that are under way, and a follower that moves down. None was found.
In 20 simulated runs, which were not kept, a piece vanished while batches kept coming, and one was certified but not yet ordered. In 18 of them the rewind was caught under way. Up to three power cuts followed at random moments.
The node always became `ready`, served its piece of every batch, and passed the inspection. The old piece that is sent again was only reasoned about.
