# B566: a report on a backup without a vote mark made the original orderer old

Found by a tester of the vote mark's fixes, on real processes.

## How it showed

A stopped network's orderers were copied without `mark/`, as the manual advises, and `node report` was run on the copies. The untouched originals then said that their disks were lost or old, and ordering halted.
Nobody could vouch for them either, by [B514](B514-vouching-for-an-old-mark.md). Nothing was lost.

## Cause

`node report` gave a missing mark its stamp with an ordinary write, which raises the machine's number. Since [B513](B513-a-copy-at-another-path.md) that number is the original's too.

## Fix

A stamp that replaces a missing, damaged or old mark gets the number that the machine remembers already. So only a run, a recovery or [the cancelling of one](B550-abandoned-recovery-left-a-quorum-armed.md) raises it.
An old mark is still replaced with a stamp for which nobody can vouch. The manual now says to delete an old mark before vouching for current data.

## Cost

After a reboot, a report on a folder without a mark no longer makes a backup that is restored afterwards, with its mark, seem old. That is [B75](B75-machine-snapshot.md), as it is without the report. No format changed.

A report on a copy that was made between `node recover` and the start still makes the original old, unless it has run since. That report cancels the recovery, and no copy may carry it out afterwards.

## Tests

`RestoredFolderReportTest.reportingOnACopyThatHasNoMarkLeavesTheOriginalWhole` fails without the fix. `VoteMarkFileTest` has the same after a reboot, and a missing mark beside an earlier build's note.
The tester's script was run again on real processes, and the originals saved a transfer.

## Attempts to break it

None yet by another person.
