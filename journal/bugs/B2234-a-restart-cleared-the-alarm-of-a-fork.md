# B2234: a restart cleared the alarm of a fork

Found by a model's reading of the manual. Fixed.

Once the executors had restarted, nothing alerted any more, although the orderers that had forked kept their seats.

**Cause.** The alarm was only a counter in memory.

**Fix.** An executor that starts with evidence of a fork in the present epoch raises the alarm again.

We rejected storing every alarm. A node may meet an old fork, or an old uncertified batch, after the members have dealt with it, and only another charter would then clear the alert.
So the other safety alarms still clear at a restart, unless the node meets their cause again.

**Cost.** The alert stays until the epoch has ended and the executors have restarted.

**Test.** `LastingEvidenceTest.theAlarmOfAForkOutlastsARestartUntilTheEpochHasEnded`, which failed without the fix.
