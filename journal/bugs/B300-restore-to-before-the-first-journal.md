# B300: a folder that went back to before its first journal could pay again

**Fixed for a restore in place, and for any copy of `never-paid`. Open for a copy elsewhere in a ledger's first hour.**

## How it showed

By argument in [B85](B85-snapshot-of-a-payers-disk.md), and then in a test of the folder. Within an hour of the ledger's founding or of `never-paid`, the journals of `pay` and of files were made, and
the folder went back to before them. The next ones did not recover, so they would sign again a payment that was still under way. No run has shown the second payment.

## Cause

The word that a folder is new came back with the folder, and could be used any number of times in its hour.

## Fix

The word serves once. Before a first journal signs, `NeverPaidFile` raises a flag in the machine's memory, under the folder's path and its network. A reboot takes the flags, so a word from before it has lapsed.
A `never-paid` that was changed more than 15 s after the time in it is a copy, and says nothing.

What stays open needs the flag to be out of sight with no reboot: the folder is in another place or on another machine, or `/dev/shm` was emptied, as in a new container. The ledger must also be less than an hour old,
or `never-paid` must come back with its change time, as on a snapshot. The brief check still finds what has settled. The first could be closed by having the ceremony write `never-paid`, and
no longer believing a ledger's youth. That was not tried.

## Cost

A first journal waits its five minutes if the machine has rebooted since the word, if `never-paid` was copied or given to another user, or if `/dev/shm` cannot be written. Each first journal leaves an empty file there.

## Tests

`FirstJournalTest.aFolderThatGoesBackToBeforeItsFirstJournalsRecoversThoughTheWordIsRecent` and `aCopyOfTheOperatorsWordVouchesForNothing` failed without the fix. `aRebootEndsTheWordSinceTheMachineForgetsItsUse` has the third rule.
`aCopyInAnotherPlaceRecoversThoughTheLedgerIsRecent` is expected to fail.

## Attempts to break it

Nobody else has tried yet.
