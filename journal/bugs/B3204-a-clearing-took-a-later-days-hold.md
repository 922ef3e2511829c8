# B3204: a clearing paid from the hold for a later day, and released today's

Found by independent testing of the manual's warnings on real processes, by a model.

## How it showed

A buyer had 5,000.00 set aside for today, and 9,000.00 that expired two days later. After today's clearing nothing was set aside.

## Cause

`ClearingPlan` took the largest holds first, and released all others. A hold names no day.

## Fix

The expiry tells the day. A hold is for a later day if it expires over six hours after its account's first hold for the house, or after the median of the debtors' first holds.
The median covers a creditor that has only tomorrow's hold, and no one debtor can move it far. The day's holds pay first and the spare ones are released, as before. Later ones pay only if they must, and otherwise stay and are listed.

Paying from the earliest holds would have let a debtor stop the draft with 1,000 small ones. So while the positions do not fit, the debtors with the most pay from their largest holds.

| Option | Why it lost |
|---|---|
| Release nothing that is not needed | The guide promises that the day's spare holds come back. One with no expiry would stay for ever |
| An option that names the day's last expiry | The default would still be wrong |
| Never pay from a later hold | A member that tops up with a longer hold would be called short |

## Cost

A spare hold for today that expires over six hours later than the others stays until it expires, or until the next day uses it. Holds with the same expiry, or with none, cannot be told apart, and all count as the day's.

## Tests

`ClearingPlanTest.holdsForLaterDaysStay`, `aDebtTakesTheNextDaysHoldOnlyIfItMust` and `smallHoldsThatExpireFirstStopNobody`, and `ClearingDaysIT.everybodyIsToldWhatMovedAndUnderWhichId`.
With every hold counted as the day's, as before the fix, the first two failed at their assertions on the positions. With the change to the largest holds taken out, the third failed, since its plan took 1,501 positions.
