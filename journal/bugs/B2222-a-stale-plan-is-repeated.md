# B2222: a transfer is saved after a stop, and every new plan repeats the stale one

**Open.** Found by an independent check of the fix for [B2200](B2200-a-forgotten-stop.md), by a model.

## How it showed

Of four executors, one was down during the members' stop, and one said falsely that it had stopped. After the plan was made, a third restarted with its disk, and the fourth lost its own.
All four then ran honestly, and the ledger saved a transfer, although nothing should be saved after a stop. That takes two faults of four, if the liar still counts. It showed in both runs on real processes, and not without the plain restart.

The stale plan was rightly refused, so nothing was lost. But `enact` said only that no executor had answered, and that it was safe to repeat.
The liar then reported that it had adopted that plan. Every new stop gave a plan that repeated it, and was refused too.
The ledger stayed halted until the plan was made with `--without execution:3`, which left the liar out. Neither `read` nor `enact` names that node.

By reading only: an executor that is far behind, or runs a release from before B2200's fix, would adopt the stale plan, with the same effect as the liar.

## Cause

- `RecoveryRounds` keeps the signed stop only in memory, so a restarted executor passes nothing on.
- `RecoveryPlanner` prefers to repeat an adopted plan, even if n − f whole reports have adopted nothing.

## What is left to try

No fix has been tried. Store the stop with the promise. Prefer n − f whole reports without an adoption, as `--without` does. Have `enact` show a refusal.

## Test

`ForgottenStopTest.oneFalseClaimOfAdoptionDoesNotBringAStalePlanBack` is expected to fail. It shows the second cause. No test shows the first.
