# B2443: a stall during a repair put off the rest of it for ten times as long

**Fixed.** Found by chaos seed 111447 of `14182b5a`.

A minute after the faults had ended, an executor still said that it was repairing chain 2, and was neither `ready` nor complete. It had fetched the lost blocks long before.

A repair takes two attempts: one finds out what to fetch, and the other writes the file. After any attempt that did not finish, `ClosedHistory` left the file alone for ten times as long as that had taken.
The first attempt had met a slow node and taken 6.9 s, so the rest was 69 s. A process that was paused for ten minutes would have stayed `refilling` for a hundred more. Orderers share the code.

A file's rest now begins at a second, and doubles with each failure up to the old length. A fixed limit would have let a large file that cannot be repaired take most of the filing's time for ever.
The pause after each slice of work had the same mistake, with a factor of one, and is now a second at most. That has no test of its own.
The cost is that a file which cannot be finished gets a few more attempts at first.

Test: `StalledRepairTest`, which failed before the fix. The seed passes too.
