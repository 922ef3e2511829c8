# B2451: a forged height stopped a gateway after the handover

**Fixed.** Found on real processes by independent testing, by a model. It broke P59.

## How it showed

For two seconds a gateway believed a seal of retired keys, 2^40 blocks too high. It then had the handover, and was ready, but answered every payment with 503 until it was restarted.

## Cause

The client forgot its proven floor in each epoch, but not the one that it shows. The gateway gave that back to it as a restored floor, which nothing lowered.
A key cache's cursor, the latest view of revocations and a folder's `floor` also only rose.

## Fix

A height travels with the epoch in which it was seen, as a `SeenHeight`, and binds only up to the block that opens the next epoch. Heights compare only within an epoch.
A folder keeps the epoch in `floor.epoch`, so that earlier releases can still read `floor`. The gateway no longer hands the client's own heights back to it.

A bare height that is given to `raiseFloor` still binds for ever. It may be of an epoch that the client has yet to learn.

## Tests

`ChangeOfEpochTest.aHandoverEndsOnlyTheFloorOfAnEarlierEpoch`, `PaymentKeysTest.aViewComesDownFromAHeightThatAHandoverRulesOut` and `RememberedFloorTest.aHeightOfALaterEpochReplacesAnyOfAnEarlierOne`.
