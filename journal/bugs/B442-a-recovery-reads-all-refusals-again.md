# B442: after each timeout a recovery read all the refusals again, and more

Found by a reviewer who was trying to break an earlier fix.

## How it showed

In a test with a fake ledger, written to break [B86](B86-forgotten-outcomes-that-moved-nothing.md). The executors served a few pages between one outage and the next, and another member kept being refused. The recovery never got further than its first pages.

## Cause

Each attempt began at the start of the gap, and read up to the ledger's present height. One late page, or one late feed, threw the work away, and any member could make the next attempt longer.

## Fix

`JournalRecovery` remembers which refusals of a gap are still to be read. The span ends where the first attempt's did, since all that the journal may have forgotten had run or expired by then.

## Cost

None. The place is kept in memory, so a new process begins again, as it does with the feeds. Each run of `pay` is one.

## Tests

`JournalRecoveryTest.aRecoveryGoesOnFromTheRefusalsThatItHasRead` failed without the fix.
