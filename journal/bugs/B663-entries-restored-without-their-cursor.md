# B663: entries that are restored without their cursor stop the follower

Found by a developer, by reading, while fixing [B661](B661-a-restore-beside-a-follower.md). It is fixed.

## How it showed

With entries in the table and a cursor at 0, `follow` exits with 2 on a duplicate key, until both tables are emptied. No row is doubled.

## Cause

A restore into tables that have their keys, as with `--data-only` or after a follower has made them, looks like tables that were emptied. The follower inserts a cursor at 0. If the saved entries arrive before its own, they stay, and the saved cursor is refused, which the restore reports.

## Fix

On a duplicate key the follower deletes the member's entries from its cursor on, under the cursor's lock, and fetches them again. Skipping duplicates
would have accepted rows that nobody has checked, perhaps of another network. A role that may only insert is told which two grants it lacks.

## Cost

The restored entries are fetched a second time.

## Tests

`FollowIT.aFollowerGoesOnAfterARestoreOfTheEntriesAlone` sets up that state by hand, once with a false row.
