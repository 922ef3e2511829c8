# B2522: a client's count of watches did not grow with the capacity

**Fixed.** Found by reading the code, by a model, and shown by a unit test. The harm was not run.

A member's quota of watches grows with the capacity, but `WatchCounter` stopped at 65,536. At a high capacity a client could so slow an honest executor's link for copies that it had asked for, as in [B461](B461-copies-that-were-asked-for.md).

**Fix.** The limit grows as the quota does.

**Cost.** None at the standard capacity. Above it, a liar can save up as many more useless answers.

**Test.** `WatchCounterTest`, whose second case failed without the fix.
