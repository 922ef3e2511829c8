# B405: a fast clock let liars hide an outcome for most of a minute

Found by a reviewer who was trying to break an earlier fix.

## How it showed

In the simulator, a client watched 4,000 transactions that were never sent, and four executors hid the result of one more. It was found after 2.2 s with a right clock, after 12 s with one that was 5 s fast, and after 51 s with one that was a minute fast.

## Cause

[B281's fix](B281-watched-backlog.md) frees an executor's window by the age of its seals, and took that age from the wall clock whenever that was ahead of the ledger's.

## Fix

The age is taken from the client's estimate of ledger time, which follows the seals.

## Cost

None was seen. The three waits are now 2.2, 2.2 and 3.1 s.

## Tests

`WatchedBacklogTest.aFastClockDoesNotMakeThatLonger` failed before the fix with both clocks.

## Attempts to break it

By reading only: a liar's false age changes no window but its own. Nothing was found.
