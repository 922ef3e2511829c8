# B190. After an abandoned recovery, the command advised starting an orderer that was fenced too low

Found by a reviewer who was trying to break an earlier fix.

## How it showed

It was found while trying to break B111. Within a day of a joint recovery, one of seven orderers was restored from a backup. Its operator ran `node recover` with a new report of its own and the
others' old ones. The operators began again, and were told that six were whole and that they should start them all. No peer had heard the votes that the seventh had forgotten.
In the simulator it became `ready` with a fence through view 40, although it had reached view 46. It could then have voted twice, as in [B7](B7-old-disk-fork.md). The test does not go on to a double vote.

## Cause

The orderer was reported as not whole, but only a second recovery replaced its fence. Beside a quorum there is none, and its mark vouched for its disk, so it took no fence from its peers.

## Fix

The refusal names each orderer that has not run since its mark was given a fresh stamp, and says to run `node fence` on it first. The manual says so too.
Like the rest of a joint recovery, this relies on the operators. An orderer that is started against that advice still kept its low fence, until [B550](B550-abandoned-recovery-left-a-quorum-armed.md) made the new report cancel the recovery.

## Cost

An orderer that had no mark when it reported is named too. It would have taken a fence anyway.

## Tests

`RestoreFromBackupsTest.ordererThatWasFencedByAnAbandonedRecoveryTakesANewFenceIfAQuorumIsWhole`, which does what the refusal says, failed before the fix. It was not run on real processes.

## Attempts to break it

By reading only. An orderer whose data is restored again, or whose mark is lost, after the abandoned recovery is still named. One that was started in between is not, since its mark has then moved,
and it can report that it is whole. That start is against what `node recover` prints, and is the case that "Fix" names.
