# B301: one command by another user made a folder's reads wait until the next boot

Found by a reviewer who was trying to break an earlier fix.

## How it showed

By reading, and then in a test of the machine's memory. Root made the first note for another user's folder, as `sudo granary balance` does. The note could not be recalled, and the owner could not replace it.
By [B197](B197-restored-floor-file.md), every later command's first read then waits about 5 s, and one with a shorter timeout is never answered.

## Cause

Only a note of the folder's owner counts, but a note belonged to whoever wrote it.

## Fix

A new note is given to the folder's owner. A user who may not do that leaves none.

## Cost

None. Each command of a user who is neither the owner nor root still waits while the owner has no note. So does everybody's, if another user takes the note's name on purpose.

## Tests

`MachineMemoryTest.whatRootNotesForAnotherUsersFolderCountsForThatUser` failed without the fix. It runs only as root.

## Attempts to break it

Nobody else has tried yet.
