# B3383: a statement took 31 November for the 30th

**Fixed** before any release. Found by independent testing of the fixes to tokens and files, by a model. The period then left out the month's last day.

**Cause.** To take 24:00, the fix of B3220 parsed bounds in Java's smart style, which also moves a day that does not exist. It had lost the leap second too, which 0.5.0 took.

**Fix.** The date is first parsed strictly.

**Test.** `StatementZoneTest.aBoundIsAMomentThatExists`.
