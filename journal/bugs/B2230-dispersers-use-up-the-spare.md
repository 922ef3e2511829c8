# B2230: nine dispersers used up a small capacity, with no fault

Found by a model, while it looked for other cases of [B2129](B2129-thin-batches-use-up-a-reservation.md). Shown only in the simulator. Fixed.

At 400 of 1,000 transfers a second, waits rose after 32 s, and stayed at 9.6 s.

**Cause.** Each disperser cut ten thin batches a second, so nine were charged 1,440. Members then fell back to their own lanes.

**Fix.** That of B2129. A disperser's share is the sum of its members' reservations.

**Cost.** In that run the p99 is 0.3 s, where it was 0.14 s until the spare ran out.

**Test.** `SmallCapacityTest.nineDispersersDoNotUseUpTheSpare`, which failed without the fix.
