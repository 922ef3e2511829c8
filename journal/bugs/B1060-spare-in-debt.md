# B1060: a lowered capacity could hold up reserved batches

Found by reading the code, within an hour of the change that caused it. No release had it.

## Cause

The spare's depth came to follow the capacity. A charter that lowered a great capacity could then leave the spare's deficit above its new depth. `BlockBudget.allows` refused every batch until that debt was
repaid, even one that drew nothing from the spare. Leaders would still have proposed such batches, and voters would have blamed them.

## Fix

A batch may draw what the spare has, which is nothing while it is in debt. `BlockBudgetTest.theDebtThatALoweredCapacityLeavesInTheSpareHoldsUpNoReservation` covers it.

## Cost

None.
