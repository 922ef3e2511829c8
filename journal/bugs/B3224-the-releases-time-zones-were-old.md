# B3224: daily limits started again an hour off, since the release's time zones were old

**Fixed.** Found by independent testing of what the code assumes about other programs, by a model, on real processes. It broke P104 and Q38.

A token in Winnipeg, Edmonton or Vancouver started its day at 01:00, and one in Casablanca at 23:00. A payment's date with no zone had the same error on a machine there.

**Cause.** The rules came from the JDK, whose tz database was 2026a.

**Fix.** `TimeZones` takes the rules from Joda-Time, which has 2026f, for daily limits, dates of payments and statements. So they are the same in a checkout and in a release, on any JDK.
For all 591 zones that both have, the start of every day of 2026 to 2029 was compared with Debian's 2026f, and none differed.

**Options that lost.** The JDK on conda-forge was 25.0.2, which is older. ThreeTen-Backport had 2026e. The machine's own files would let replicas disagree.

**Cost.** One more library, of 640 kB, which each release must bring up to date. In a zone whose rules differ, the last old day overlaps the first new one, and days that overlap share a total.
So such a token has one allowance for all the days on which a gateway of 0.5.0 charges it, and the day after.

**Test.** Two cases of `DailyLimitsTest.aChargeCountsAgainstTheZonesDayInWhichItsWindowOpens`.
