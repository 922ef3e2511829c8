# B3205: a covered member was said to have set aside 0.00

Found by independent testing that followed the guides, by a model.

## How it showed

A member's hold of 5,000.00 expired in 50 minutes. `clearing draft --until +1h` listed the member as short by its whole debt, and did not mention the hold. That looks like a default.

## Cause

`ClearingPlan` dropped the holds that do not count, without a word. It did the same with a hold whose poster or releaser is not the house. A deadline beyond ten hours was checked only afterwards, so it gave the same list.

## Fix

The plan returns every hold that it does not use, with the cause, and the command prints those in text and JSON. For a short account it also reads the holds with another payee, which the house's list lacks. The deadline is checked first.

Shortening the draft to fit the holds lost, since one member could then choose how long the exchange has to sign.

## Cost

One more list is read for each account that is short.

## Tests

`ClearingDaysIT.aShortMemberIsToldWhyItsHoldsDoNotCount` and `ClearingPlanTest.aHoldThatCouldBeWithdrawnOrExpireIsNoCover`.
