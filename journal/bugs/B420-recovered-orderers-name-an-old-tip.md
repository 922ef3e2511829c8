# B420: after a joint recovery, a quorum of orderers named the tip of their backups

Found by a reviewer who was trying to break an earlier fix.

## How it showed

In the simulator three of four orderers were restored and [recovered](B40-restore-from-backups.md), and started before the fourth. An executor on an empty disk then said `ready` below a saved transfer.
The same answers tell a node that it has covered its start, on which a storage node's `ready`, `status --confirm` and the next survey all rest.

## Cause

An orderer named its tip once it had caught up with the peers that answered its start. After an ordinary loss those have lost nothing. A joint recovery removes the record of the loss, so they may all be backups too.

## Fix

An orderer names no tip until it has a final block at or above its fence.

## Cost

An orderer that has lost its disk names the tip two or three views later than before. It counts among its layer's faults until then in any case.

## Tests

`RestoredOrderersTest.noNodeTakesTheTipOfTheBackupsForThatOfTheChain` failed before the fix.
