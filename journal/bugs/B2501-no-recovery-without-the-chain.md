# B2501: no recovery keeps the checkpoints of upgraded executors once the chain is lost

**Fixed,** by making the chain part of the upgrade. Found by independent testing of the operator's tools, by a model.

## How it showed

Under 0.2.0 only orderers kept the chain. If all their copies are lost before an executor has fetched it, the executors have only checkpoints, mostly of different heights.
`recovery stop --force` listed those heights and made no plan.

## Cause

More than f executors must name a plan's base, or one liar could choose it. The others cannot reach the highest checkpoint's block without the blocks between.

## A wrong guess

The first idea was to put the seal of one executor's checkpoint in the plan. But a checkpoint has no seal. It has the block's finalization, and the root is only its holder's word.

## The first fix, since deleted

Commit `ab3089dc` has it, and release 0.4.0 shipped it.

Every executor, even of 0.2.0, keeps its own attestations on disk, also above its checkpoint. An executor is *stranded* if members have stopped it in the first epoch, it has adopted no plan, and its log lacks the next block that it once ran.

- It answers requests for those attestations from the disk, so the holder of a higher checkpoint can seal that.
- It takes a snapshot under such a seal, but only of a state that it has itself signed. So neither a liar nor retired keys can give it a false one.
- Its log skips to that block before the snapshot is adopted, so it refuses any lower plan from then on, even after a restart.

The planner also asks an executor again about a height that it has reached since it answered. No message, plan or stored format has changed, nor has any check of a plan.

On real processes, 0.2.0 settled 20,348 transfers and stopped with checkpoints at 7,992, 8,009, 8,045 and 8,051. The plan began above 8,051, the balances were right, and new transfers were saved, also after a kill of all nodes.

## What that left

- An executor that never signed the checkpoint does not take it: it was wiped, lagged, or lost that write with the power. If more than f are such, there is still no plan. Letting them believe the seal would drop the guard against retired keys, since no orderer can say which epoch is the present one. If at most f signed it, no rule can tell it from a lie.
- Blocks above the checkpoint are lost, as is a checkpoint whose block has no finalization of its own.
- A holder that is not exactly at the base cannot follow over the lost blocks. It signs again once it can jump to the end of a volume, which takes up to 8,192 idle blocks, or 2.3 hours. Reads work meanwhile. A jump after a timeout was rejected, since orderers refill slowly after ordinary recoveries too.
- No node is `ready` again, since the older blocks stay missing, and they cannot be audited.
- By reading only: a liar that offers the highest seal and serves none of it may hold this up. And if a higher checkpoint comes back when a lower plan is half adopted, those that regain it refuse that plan. If more than f have adopted and more than f refuse, no plan is left: see [B2620](B2620-a-half-adopted-forced-plan-cannot-be-replaced.md).

A backup of one orderer's data from the upgrade's stop avoids all of this.

## The second fix

No rule can bring back a chain that nobody has, and the first fix went on with a ledger that had lost saved transfers, could not be audited, and was never `ready`.
So the upgrade now includes the chain. An executor that began at a checkpoint of 0.2.0 echoes nothing until it has synced all older blocks. The ledger therefore saves
nothing under this release until n − f executors hold the whole chain. Until then it depends on the orderers' disks exactly as it did under 0.2.0, and the runbook has a backup taken at the stop.
The code for stranded executors is gone: 100 lines in six classes.

It has two costs. The stop lasts until the chain is fetched, though members' payers already waited for `granary upgrade`, which reads the whole ledger.
And a ledger that loses every copy of its chain during the upgrade, backups included, has no recovery unless its executors happen to share their checkpoint.

Copying the chain offline, before an executor's first start, was rejected on paper. A member that runs no orderer would need another's backup, and an old folder would no longer open by itself.

## Tests

`BlockLogTest.disksWithoutALogGoOnFromTheirCheckpointsOnceTheyHaveFetchedTheOlderChain` fails without the rule. `RecoveryTest.noPlanGivesUpTheOldChainAndOneOrderersBackupBringsItAllBack` follows the runbook.
