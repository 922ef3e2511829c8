# B2044: a run's counts were not those of the height that they named (fixed)

Found by independent testing of recorded histories, by a model.

## How it showed

While a run was being paid, its status said that 15,013 rows had settled at height 51, when 13,238 had.

## Cause

A view reads the live cache of keys, which grows during the count.

## Fix

`KeyView.exact` hides the uses above the view's height. The status of a run and of a bank file are read through it. Naming the highest height seen was rejected, since pages arrive in any order. Payers keep the growing view, in which a later use only saves work.

## Cost

None.

## Tests

`PaymentKeysTest.anExactViewGainsNoLaterUse`.
The script that showed it ended with 2 in its one rerun, because its gateway never became ready.
