# B146: a storage node that lacked one piece stopped, and waited for its operator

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
