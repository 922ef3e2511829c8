# B661: `pg_restore --clean` beside a running follower doubled every row

Found by a tester of the last fixes, on real processes.

## How it showed

With a live feed, three of three restores of 281,000 rows left every row twice, and `follow` said nothing. Once, every later `follow` exited with 2. That broke P70 and P71.

## Cause

A restore makes the tables, copies the entries, then the cursors, and adds the keys last. Meanwhile the follower found no cursor, inserted one at 0, and copied the feed again into a table with no key.

## Fix

The follower writes only into tables that have their primary keys, and creates tables only if both are missing. Anything between is an outage. The two statements that write check a key themselves, since a restore may begin at any moment. PostgreSQL is the only database that it supports.

## Cost

It waits for the restore. If one table or a key is gone for good, it waits and says so until an operator repeats the restore or drops both tables. Each page looks up one row of the catalog.

## Tests

`FollowIT.aFollowerWritesNothingUntilARestoreHasFinished` tries the follower after each step of a restore, and fails without the fix.

## Attempts to break it

A restore that does not drop the tables is [B663](B663-entries-restored-without-their-cursor.md).

Another tester made nine restores, five of them parallel, and no row was doubled.
