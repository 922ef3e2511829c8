# B3375: a covered debtor stopped the draft with small holds

Found by independent testing of the fixes to clearing, by a model.

## How it showed

A debtor covered 3,125.00 with over 1,000 holds of 3.10. `clearing draft` exited with 2, since that took 1,012 positions, and the guide had no remedy.

## Cause

`ClearingPlan` gave up when even the largest holds did not fit.

## Fix

Every account gets the same share of the positions, as large as fits. A debtor that needs more is listed under `short`, with only its largest holds counted, so the guide's three remedies apply. One position of its share stays free, so that one hold of the missing amount is enough.

## Options that lost

No plan can settle such a debt in one transaction. Counting a full share would leave the debtor short again after the remedy, whose hold takes a position too.

## Cost

Such a debtor is listed only once no other is short. The tester's script looks only for a draft, so it still exits with 1, although the command now lists the account and exits with 1 itself.

## Tests

`ClearingPlanTest.aDebtorWhoseHoldsDoNotFitIsShortByWhatOneMoreHoldMends` fails without the fix.
