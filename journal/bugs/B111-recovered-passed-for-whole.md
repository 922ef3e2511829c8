# B111. An orderer passed for whole after a joint recovery that was abandoned

Found by a reviewer who was trying to break an earlier fix.

## How it showed

Three of seven orderers were restored from backups. One operator ran `node recover` with stale reports of the whole orderers, and so fenced only through the view of its own backup. The operators began again, as
the manual tells them to. That orderer now reported that it was whole, and the command told them to start all seven. It had forgotten votes above its fence.

## Cause

An orderer was whole once it had a final block at or above its fence. That is right for a fence that it takes from its peers, but the fence of a recovery is good only if all the operators go on with it.

## Fix

An orderer that `node recover` has fenced is not whole until it has run. Its mark shows that, since a recovery writes a stamp whose count is zero.

## Cost

None.

## Tests

`RestoreFromBackupsTest.ordererThatWasFencedByAnAbandonedRecoveryDoesNotPassForWhole` failed without the fix.

## Attempts to break it

A second reader abandoned a recovery when a quorum was in fact whole. No second recovery then replaces the low fence. That is [B190](B190-abandoned-recovery-beside-a-quorum.md).
