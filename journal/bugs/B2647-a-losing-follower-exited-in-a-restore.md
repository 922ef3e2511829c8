# B2647: a follower that had lost every race exited during a restore

**Fixed.** Found by reading the code after B2641, by a model, and then shown with a real PostgreSQL.

**Cause.** A missing grant or database is a mistake in the URL at the start, and an outage later. Only a page that the follower had stored itself counted as later, so one that always lost to another exited with 2.

**Fix.** Any write that the database has permitted counts, even if it found the cursor moved.

**Test.** `FollowIT.aFollowerThatHasWonNoRaceTakesARestoreForAnOutage` got 2 in place of 3 without the fix.
