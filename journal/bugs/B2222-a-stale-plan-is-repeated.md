# B2222: a transfer is saved after a stop, and every new plan repeats the stale one

Found by an independent check of the fix for [B2200](B2200-a-forgotten-stop.md), by a model. Fixed.

## How it showed

Of four executors, one was down during the members' stop, and one said falsely that it had stopped. After the plan was made, a third restarted with its disk, and the fourth lost its own.
All four then ran honestly, and the ledger saved a transfer, although nothing should be saved after a stop. That takes two faults of four, if the liar still counts. It showed in both runs on real processes, and not without the plain restart.

The stale plan was rightly refused, so nothing was lost. But `enact` said only that no executor had answered, and that it was safe to repeat.
The liar then reported that it had adopted that plan. Every new stop gave a plan that repeated it, and was refused too.
The ledger stayed halted until the plan was made with `--without execution:3`, which left the liar out. Neither `read` nor `enact` names that node.

By reading only: an executor that is far behind, or runs a release from before B2200's fix, would adopt the stale plan, with the same effect as the liar.

## Cause

- `RecoveryRounds` kept the signed stop only in memory, so a restarted executor passed nothing on.
- `RecoveryPlanner` preferred to repeat an adopted plan, even if n − f whole reports had adopted nothing.
- An executor that refused a plan gave no answer.

## Fix

- The stop is synced with the promise, and passed on to a peer as soon as its link is up. It has a record of its own, so an earlier release can still read the promise.
- The planner first looks for n − f whole reports that have adopted nothing.
- It leaves out, and names, an executor whose adopted block gives up what more than f others say is confirmed. The honest ones among those refuse it. A second reader, a model, noted that a liar may be one of them. So with a liar and a lost disk at once, of four, the planner can pass over an honest adopter, which could give a second handover. That was not run. A forced plan needs this rule, since its reports are not whole.
- A refusal is a report of round zero, which no plan can use. `enact` names whoever refused, and exits with 1 once more than f have. `read` names those on whose word a plan is repeated.
- A peer's word that it has stopped counts only while its link lasts. Spin found the need: two disks that were lost and refilled in turn, and then a liar, gave up a confirmed block (`word-outlasts-link`).

**Why the planner is still safe.** It only chooses among plans that `RecoveryVerifier` accepts, and that is unchanged. A handover has n − f echoes, so any n − f reports include an honest one that names its block.
`recovery.pml` lets members sign every such plan, and now lets the liar claim any plan that was signed.

We rejected letting a forced plan pass over an adoption that its own reports name: a false drafter could then cause two handovers with no faulty executor. A new message for the refusal would not decode in an earlier release.

## What is left

These need more than f faults at once. If a liar and a lost disk coincide, and every executor that has the stop is down or cut off, the others can still save a transfer (`liar-loss-and-partition`). They cannot tell that from one dead peer.
The stale plan is then refused by those that know. If more than f adopt it, or say so, and more than f refuse it, the ledger stays halted.

## Cost

One small record, and one more sync if the stop comes after a plan.

## Tests

Six cases of `ForgottenStopTest` failed without the fix. `PlanAnswersTest` has the words of `enact`. The model's variants are under "A stop and lost disks" in `testing/spec/check`.

The tester's script passes. With the one stopped executor kept down, a transfer was saved, as said above. `enact` then named three refusers, and the first new plan kept that transfer despite the liar.
