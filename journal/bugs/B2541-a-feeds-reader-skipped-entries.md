# B2541: a feed's running readers skipped entries after a forced recovery

**Fixed.** Found by reading the code, and shown on real processes, by a model. It broke P33.

## How it showed

A forced recovery gave up two transfers that the gateway's stream, `feed --follow` and TypeScript's `follow` had delivered. Two new transfers took their numbers. All three readers skipped those, and said nothing.

`follow` compared its table with the ledger only at a start and in a new epoch. So it went on above given-up rows that a restore, or a follower that lacked the handover, had put there since.

## Cause

A cursor is a count, and the readers kept nothing else.

## Fix

In each new epoch a running reader fetches the entry before its cursor again, and stops if that is gone or differs. Going back by itself was rejected: it cannot undo what its consumer has booked, and a transfer that was sent again would be booked twice.
The stream's last event has an id that is no cursor, so an `EventSource` that reconnects is refused. `follow` also compares whenever its cursor has been moved.

The last entry suffices, since a recovery gives up only a tail. Retired keys could forge an earlier entry beside a true last one, which is P95's limit.

## What no fix removes

A reader that *resumes* with only a number sends the same request whether or not its entries were given up, so nobody can tell. That includes a stream which was cut before the handover. The manual has such a program start one entry early, and compare.
Putting the epoch in the stream's ids would cover reconnections, but would break every program that reads an id as a number, as the documents allow. That price is paid daily, and a forced recovery loses saved blocks only beyond the faults that are tolerated.

## Cost

One more page for each reader in each epoch. Of two followers, the one that loses a race reads one more page.

## Tests

`FeedPositionTest` covers the new class. `FollowIT.aRunningFollowerComparesItsTableWithTheLedgerOnceItsCursorHasMoved`, and "follows a feed into a new epoch only if its last entry stands" in `test/epochs.test.ts`, failed without the fix.
On real processes, all three readers now stop at the first new epoch's page.
