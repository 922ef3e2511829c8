# B550: an abandoned recovery left a quorum ready to fork the chain

Found by a tester of the recovery's fixes, on real processes.

## How it showed

All four orderers were restored from backups at height 50, and had finalized up to 69 unheard. The survey passed, and three operators ran `node recover`. Then the fourth's real disk turned up, and they began again.
The second survey refused, and said to start all orderers for a minute. The fourth served its blocks, and a transfer settled at height 53. The other three did not hear it, and finalized another chain from 51. The transfer was lost, and nobody had lied.

## Cause

`node recover` makes the vote mark vouch for the disk. A new report said that such an orderer [was not whole](B111-recovered-passed-for-whole.md), but left the mark as it was. So a start carried out the plan that had been abandoned.

## Fix

A new report cancels the recovery. If the mark still has a recovery's stamp and the disk admits it, `node report` first gives the mark a fresh stamp. The orderer then starts as one that has lost data, and signs nothing
until it has a fence from n−f intact peers or from another recovery. Every refusal that advises a start follows new reports.

A survey cannot tell that it was given a report from before `node recover`, so its refusal and the manual say that each operator must report anew. An orderer that is started with no new report still carries out the plan,
since that is the very step by which a recovery goes on.

## Cost

A `node report` between `node recover` and the start means that everybody begins again, unless a quorum goes on without that orderer. In three runs `--never-restored` accepted a restored orderer after a cancelled recovery, which is [B590](B590-vouching-after-an-abandoned-recovery.md). No format changed.

## Tests

`InterruptedRecoveryTest.aNewReportLeavesARecoveredOrdererAsOneThatHasLostData` runs the commands. `RestoredOrderersTest.aQuorumThatHasAbandonedARecoveryWaitsForTheNextOne` starts the orderers, sees nothing become final, and recovers again. Both fail without the fix.
The tester's script was run again on real processes. The three waited at the height of their backups, and no second chain was made. Started beside the fourth, they took its blocks.
The next survey still refused, since the last notarized block was on no disk and two of the four executors had restarted. So that run ends in a halt, which is [B40's open case](B40-restore-from-backups.md).

## Attempts to break it

None yet by another person.
