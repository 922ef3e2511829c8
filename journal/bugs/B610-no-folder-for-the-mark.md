# B610: an orderer without `mark/` stayed halted, even after the folder was made

Found as a lead by a review, and confirmed by a developer of the store, on real processes.

## How it showed

The manual says to leave `mark/` out of backups, so a restored folder has none. The systemd unit makes the node's folder read-only, and `mark/` writable only if it is there at the start.
With the same mounts, the orderer halted with "Read-only file system". It stayed halted after the folder was made, until it was restarted, which nothing told the operator to do. It signed nothing, so only its help was lost.

## Cause

The node took the failure for that of a disk, and tried again in the same process, whose mounts never change.

## Fix

An orderer refuses to start if its mark is missing and it may not write to `mark/`, or to the key's folder if that is missing too, and says what to do. The unit starts it again every 2 s with new mounts, so it goes on once the folder is there, and takes a fence.
The check writes nothing. A link whose target is missing, a full disk and a mark that is there but cannot be written are waited for, as before.

## Cost

The operator must still make the folder. Until then the node has no `/health`, and its log gives the reason.

## Tests

`VoteMarkFileTest.missingFolderThatCannotBeMadeIsRefused` and `folderInWhichNoMarkCanBeMadeIsRefused`, with `missingFolderThatCanBeMadeIsNoObstacle` against false alarms. That a node's start calls the check is shown only by the run below.

## Attempts to break it

By the fix's author, with the unit's mounts and restarts done by a script, and not under systemd. A first version looked only for the folder, and still halted when that was made between the mounts and the check.
With the final one the orderer ended with 2 until the folder was made, and then became ready by itself.

Another tester's run under the unit's mounts held.
