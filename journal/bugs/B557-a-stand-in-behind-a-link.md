# B557: a stand-in behind a symbolic link, or of another user, went unnoticed

Found by a tester of the payers' fixes, on real processes.

## How it showed

`--dir` was a link, which was switched to a backup and back. Or root ran `pay` while a service user's `payments/` was away. With no indexer up, the first journal then paid the stand-in's file again.

## Cause

[B502](B502-a-journal-that-was-stood-in-for.md) knew a place by its real path alone, and looked only at the notes of the journal's own user.

## Fix

The place is noted under the path as it was given, too. A journal of root's also ends those of the folder's owner. A journal that finds another's note ends its own count as well.

## Cost

One more note, where the two paths differ.

## Tests

`FirstJournalTest.aJournalRecoversAfterItsFoldersLinkWasSwitchedToAnotherAndBack`. The case of root has no test in the suite, which cannot change its user.
The test failed without the fix. The tester's script was run again for the link and for root, and each paid once.
