# B2039: a routed payment that another file had just paid was reported as failed (fixed)

Found by independent testing of the back office and its connectors, by a model.

## How it showed

Two files shared a payment that its route could carry once. One got `ACSC`, and the other `RJCT ED05` in place of `AM05`.

## Cause

The plan looked up the payment's guards, and read the route's balance later, after the other file had drained it.

## Fix

Before a plan with any rejection of its own is signed, its guards are looked up again in a view that is as late as its reads. If one has been used, the whole plan is made again.
Giving each rejection's note the guards was rejected: a note uses its guards, so no other file could pay it. Mending only that payment was rejected too, since it may have taken room in the route from its neighbours.

## Cost

Such a plan waits until the key log has reached its reads.

## Tests

`InterbankIT.aPaymentThatAnotherFilePaysMeanwhileIsARepeat`, which got `ED05` without the fix.
