# B2095: `follow` left a hole for good, and said that it lacked nothing (fixed)

Found by independent testing of the back office and its connectors, by a model.

## How it showed

The two tables were emptied five seconds apart, or only `granary_entries` was restored. Half of the rows stayed missing, and `--catch-up` said that none was.

## Cause

The follower trusted its cursor for everything below it.

## Fix

It counts the entries below the cursor whenever it connects, in ranges, and moves the cursor and `complete_until` back at the first gap. The statement that appends demands the entry before the cursor.
That alone would miss a gap in the middle, so a follower at the tip also counts the next 20,000 entries after each page.

## Cost

Each connection reads the member's part of the primary key once. The role needs `SELECT` on `granary_entries`, and is told so. All that lies after a gap is fetched again.

## Tests

`FollowIT.entriesThatAreLostBelowTheCursorAreFetchedAgain`, which failed without the fix, and `aRunningFollowerFillsTablesThatWereEmptied`.
