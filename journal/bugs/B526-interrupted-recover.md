# B526: an interrupted `node recover` refused good data

Found by a tester of the ordering fixes, by reading. The case of the vote mark was found by the developer who fixed it.

## How it showed

The command was stopped between the two writes of [its note](B422-disk-from-before-a-recovery.md). The node, `node report` and `node recover` then all refused the data, and first suggested an empty folder. That data may be the only copy of the last blocks.

Stopped after it had changed the database and before it wrote the vote mark, the command refused to run again on an orderer that had been whole. That orderer was no longer whole, and could not be vouched for.

## Cause

The note went beside the mark first, and both files were overwritten in place. And a second try compared the changed database with the report.

## Fix

The command writes in this order, and can be run again with the same files until the last step is done.

1. The database, in one synced batch. Its new stamp is derived from the plan and the reported mark, so a second try knows its own work. It does not accept a database on which the node has since started.
2. The new name, added to those in the data folder. The data therefore fits both the old note and the new.
3. The note beside the mark. Both files are replaced by a rename.
4. The vote mark. Until then the node counts as having lost data.

If only the printing of the view is lost, the command refuses and the operators begin again, as before. The refusal of old data now suggests an empty folder last, and says to keep the data.

## Cost

The file `recovered` in the data folder grows by a line with each try. A file of one line is read as before.

## Tests

`InterruptedRecoveryTest` stops the command before each note, with and without an earlier one, and takes back the mark. The first case and that of the mark failed before the fix as described. The other three block a file that the old code did not write.

## Attempts to break it

By reading only. A backup from before step 1 lacks the name and is refused. One that has the name also has the plan's writes.

On real processes, a tester then tried to kill the command at four points. It held.
