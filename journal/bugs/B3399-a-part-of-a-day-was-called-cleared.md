# B3399: `clearing draft` called a house's day cleared, and it was not

**Fixed** before any release. Found by independent testing of the fixes to clearing, by a model, in plain use.
A day in dollars and wheat was drafted and called off. The exchange then cleared it house by house, under the same reference. The dollars settled, and `clearing draft` said that the wheat had been cleared by that transaction.

**Cause.** The wheat house's note of the first draft names one hold, which was in dollars. An entry that ended that hold and had the day's reference counted as the first draft, so that a renewal by 0.5.0 is found.

**Fix.** A match by reference counts only if the noted hold's house is one of those being drafted. A match by id counts as before.

**What is left.** If 0.5.0 renewed a draft of two houses and it settled, a later draft of only the house without the noted hold is not stopped. [B3373](B3373-a-renewed-day-was-cleared-twice.md) has the other limits of renewals by that release.

**Test.** `ClearingRivalsIT.oneHousesPartDoesNotClearTheRestOfADayThatWasCalledOff`, which failed without the fix.
