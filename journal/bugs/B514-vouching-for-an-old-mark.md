# B514: an operator could vouch for a folder whose vote mark the machine knew to be old

Found by a tester of the operator's tools, on real processes.

## How it showed

An orderer's whole folder was restored, and the node noticed. `node report --never-restored` then said that it "is vouched for", although the manual says that the command refuses if a mark shows otherwise.
In [a joint recovery](B40-restore-from-backups.md) such a report can lose a saved transfer.

## Cause

`node report` took an old mark for a missing one, and wrote over it the kind of stamp that an operator may vouch for. Refusing only the first command would not have helped, since a plain report erased the evidence too.

## Fix

`node report` replaces an old mark with a stamp like that of a vote which the data lacks. Nobody can vouch for that, at a later report or after a reboot either. The machine's number does not rise, so a report on
[a copy](B513-a-copy-at-another-path.md) leaves the original whole.

## Cost

If only the mark was restored and the data is current, the operator must delete the mark before vouching. Whoever deletes it from a restored folder is still believed, as for any lost mark.

## Tests

`RestoredFolderReportTest.nobodyCanVouchForAFolderWhoseMarkIsOldEvenAfterOtherReports` failed before the fix. `VoteMarkFileTest.replacingAnOldCopysMarkOutlastsARebootAndLeavesTheOriginalCurrent` has the rest.
The tester's script was run again, and the command refuses.

## Attempts to break it

On real processes, a tester then tried to vouch for old copies and restores in place. It held.
