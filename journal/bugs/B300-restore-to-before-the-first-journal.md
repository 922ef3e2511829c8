# B300: a folder that went back to before its first journal could pay again

Found by a developer, while fixing another bug.

## How it showed

By argument in [B85](B85-snapshot-of-a-payers-disk.md), and then in a test of the folder. Within an hour of the ledger's founding or of `never-paid`, the journals of `pay` and of files were made, and
the folder went back to before them. The next ones did not recover, so they would sign again a payment that was still under way. No run has shown the second payment.

## Cause

The word that a folder is new came back with the folder, and could be used any number of times in its hour.

## Fix

At first the word served once, by a flag in the machine's memory. That left it good wherever the flag was out of sight: in another place, or after `/dev/shm` was emptied.

Now the word itself is in the machine's memory, and a ledger's youth says nothing. `NeverPaidFile` makes one note for each journal and one for the floor, named after the folder's path and
the random content of `never-paid`. The first use deletes its note, and that of any earlier word, before anything is signed. Whatever loses sight of the notes loses the word, and so recovers.

Whoever makes new keys gives the word: `up` and `ceremony init`. `ceremony join` does not, since a copy from before it would join again. The operator gives it with `ceremony never-paid`.

## Cost

A first journal waits its five minutes, and reads the feeds from the first block, unless the word was given in that place, in that boot and within the hour. So does a folder that was put together by hand on a new ledger.
Writing `never-paid` by hand no longer works. A word that is never used leaves three files of 8 bytes in `/dev/shm`.

## Tests

`FirstJournalTest.aCopyInAnotherPlaceRecoversThoughTheLedgerIsRecent` was expected to fail, and now passes. `aFolderThatGoesBackToBeforeItsFirstJournalsRecoversThoughTheWordIsRecent` and
`aCopyOfTheOperatorsWordVouchesForNothing` have a restore in place and a copy of the word. `theWordEndsWithTheMachinesMemoryWhichForgetsItsUse` has a reboot and an emptied memory.

## Attempts to break it

A second reader broke it with a word that was given twice, which is [B440](B440-an-earlier-word-outlasts-the-first-journal.md), and is fixed. By reading: an operator who gives the word for a restored folder is believed. So is the first folder, within its hour, after a copy of it has paid. That is paying from two folders.
