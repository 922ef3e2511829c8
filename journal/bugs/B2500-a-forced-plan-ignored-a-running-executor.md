# B2500: a forced plan ignored a running executor, and lost a saved transfer

**Fixed.** Found by independent testing of the operator's tools, by a model.

## How it showed

Just after the upgrade from 0.2.0, the three orderers that had the chain lost their disks. One executor ran with a saved transfer in its checkpoint, at height 99.
`recovery stop --force` planned above block 4 and did not mention it. `enact` exited with 0, and only then warned that this executor had refused.

## Cause

An executor reported only blocks that its log held, and otherwise said nothing. An upgraded log begins at the checkpoint, without that block. The planner took the node for one that was down.
The same silence came from a log that had jumped to a confirmed block, or had yet to reach one.

`enact` also gave the plan to all executors at once, so one that had come back since `stop` could object only when it was too late.

## Fix

An executor reports its highest confirmed block by the header, even if its log lacks the block. Such a report is never whole, so it proves nothing, but no forced plan goes below it.

`stop` and `enact` ask every executor for that block before the plan goes out. They name those whose block it gives up, and the silent ones if it is forced.
`enact` then refuses a forced plan, unless `--without` names the objectors. For a plan that is not forced it only warns, since one liar must not stop that.

## Cost

Each step waits up to 2 s more for a silent executor, or 10 s if the plan is forced. Whoever gave `stop` `--without` must give it to `enact` too. An executor of an earlier release stays silent, and is named.

The plan is now refused, but no plan keeps that checkpoint without the chain: see [B2501](B2501-no-recovery-without-the-chain.md).
What every executor has forgotten is still lost by force. An executor of 0.2.0 forgets all above its checkpoint, even at a clean stop.

## Tests

`RecoveryTest.aForcedPlanKeepsTheCheckpointOfAnExecutorThatLacksItsBlock` failed without the fix. `aPlanCanBeForcedOnACheckpointThatEnoughExecutorsShare` enacts a plan on such reports, and `ForcedPlanIT` covers the two commands.
