# B2641: `follow --catch-up` never ended beside a running follower

**Fixed.** Found by independent testing on real processes, by a model.

On a busy feed, a job that was 40 ms from the database lost every race to a follower that was nearer. It asked whether it was done only after a page that it had stored itself, so it ran for as long as the load did.

After a lost race it compares the table with the ledger anyway. It now takes that position too, if the table is complete until the ledger's time when the job began. That costs nothing.

Test: `FollowIT.catchingUpEndsOnceAnotherFollowerHasStoredEverything` failed without the fix.
