# B663: entries that are restored without their cursor stop the follower

Found by a developer, by reading, while fixing [B661](B661-a-restore-beside-a-follower.md). It is open.

## How it showed

With entries in the table and a cursor at 0, `follow` exits with 2 on a duplicate key, until both tables are emptied. No row is doubled.

## Cause

A restore into tables that have their keys, as with `--data-only` or after a follower has made them, looks like tables that were emptied. The follower inserts a cursor at 0. If the saved entries arrive before its own, they stay, and the saved cursor is refused, which the restore reports.

## Fix

None. Skipping duplicates would accept rows that nobody has checked, perhaps of another network, and the follower's role may not read them. Stop the follower for such a restore.

## Cost

None.

## Tests

`FollowIT.aFollowerGoesOnAfterARestoreOfTheEntriesAlone` is marked. It sets up that state by hand.

## Attempts to break it

There is no fix to break.
