# B440: an earlier word that a folder is new outlasted its first journal

Found by a reviewer who was trying to break an earlier fix.

## How it showed

In a test, written to break [B300](B300-restore-to-before-the-first-journal.md). A new folder was copied with its founder's word. Then the operator ran `ceremony never-paid`, or deleted the file `never-paid`, and the first journals were made.
The folder went back to the copy within the hour, and its next journals did not recover. They would sign again what had been paid. No run has shown the second payment.

## Cause

A use deleted only the note that the present file named. The notes of the earlier word stayed in the machine's memory, and the copy brought back the file that named them.

## Fix

A note's name begins with its folder's place and its use, and ends in the word's secret. A use deletes all the owner's notes that begin so.

## Cost

Making a first journal lists `/dev/shm` once.

## Tests

`FirstJournalTest.aFirstJournalUsesUpEveryWordThatWasGivenForItsFolder`. Both cases failed without the fix.
