# B2103: `follow` exited during a `pg_restore` (fixed)

First noted by reading, and then shown on real processes by independent testing, by a model.

## How it showed

A follower whose role did not own the tables ended with 2, "permission denied", during `pg_restore --clean`.

## Cause

A restore makes the grants last, and a missing grant counted as a mistake in the setup.

## Fix

Once a follower has stored a page or seen an unfinished table, it waits for a missing grant, schema or database as for any outage. At its start those are still mistakes.
It also names no statement on the server any more, which a pooler in transaction mode would not keep. Two followers behind PgBouncer 1.18 in that mode stored all of 400 entries.

## Cost

A grant that is taken away for good leaves the follower waiting, and saying why.

## Tests

`FollowIT.aRunningFollowerWaitsForItsGrantsAndNamesNoStatement`.
