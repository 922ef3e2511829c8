# B2501: no recovery keeps the checkpoints of upgraded executors once the chain is lost

**Open.** Found by independent testing of the operator's tools, by a model.

## How it shows

Under 0.2.0 only orderers kept the chain. If all their copies are lost before an executor has fetched it, the executors have only checkpoints, mostly of different heights.
`recovery stop --force` lists those heights and makes no plan. With `--without` it can make one that gives them up.

## Cause

More than f executors must name a plan's base, or one liar could choose it. The others cannot reach the highest checkpoint's block without the blocks between.

## What was tried

Since [B2500](B2500-a-forced-plan-ignored-a-running-executor.md), a checkpoint that n − f executors share can be the base.
A base on one executor's word would need another proof, such as the seal of its checkpoint, in the plan and in every executor's check of it. That change of the protocol was not attempted.

A backup of one orderer's data from the upgrade's stop has the missing blocks.

## Test

`RecoveryTest.aPlanCanBeForcedOnTheHighestCheckpointThoughNobodyHasTheChain` is marked as a known bug.
