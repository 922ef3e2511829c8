# B2210: a node's restored folder went unnoticed after a reboot

**Open in part:** see the end. Suspected from [B75](B75-machine-snapshot.md), and shown by independent testing of the operator's tools, by a model.

## How it showed

An executor's whole folder was copied, with its mark, and the node ran on. The copy was then started with an empty `/dev/shm`. It gave no warning, and became `ready`.
An orderer's mark passed too, but a peer showed it a lost vote. No conflicting echo or vote was shown. P15 excepts only a snapshot of the whole machine.

## Cause

`VoteMarkFile` told a copy only by the note in `/dev/shm`.

## Fix

Beside the mark lies its *origin*, a file that holds its own inode and birth time, and the mark's serial number. A copy has another of each. The node replaces the origin at each start, and every second while it signs.
So a backup that `cp -a` writes over the folder, which keeps the inodes, names a file that is gone. A copy is still believed if the machine remembers exactly its number.

A false alarm on many orderers would halt the ledger, so:

- The device's number and the time of the last change are not used. A reboot may change the first, and `chown` the second.
- The inode counts only on file systems that are known to keep it. Where there is no birth time, the time of modification stands for it.
- A mark whose origin is absent or torn is believed. Earlier releases wrote none, nor does `node create`, whose folders all move to their machines. The mark's format is unchanged.
- A local network that was copied whole deletes its origins, and so does an operator who moves a node.

Putting the inode in the mark itself was rejected. It would miss a restore in place, and a mark that was cut to its old length would pass.

## Cost

A node that is moved to another disk or machine, and whose origin is not deleted, recovers as from a lost disk. If too many orderers are moved so at once, they wait until their operators stop them and delete it.
One small file is written each second, with no sync.

After a reboot these still pass: a snapshot of the file system, a copy from before the node's first start on this release, and a copy from its last second of signing that is written over the folder in place.

## Tests

`VoteMarkFileTest`'s `restoredCopyIsOldAfterAReboot` and `backupThatIsWrittenOverTheFolderIsOldAfterAReboot` failed before, as did
`LocalNetworkTest.theMarksOfACopyOfTheWholeNetworkAreBelievedButNotThoseOfOneRestoredNode`. Only ext4 was tried.

## What is open

Independent testing of the fix, by a model, brought two cases. `chown -R` of a local network passed for a copy of it, and so hid one restored node. Origins are now deleted only if none is original.

The other remains. A node is copied elsewhere and runs there, and after a reboot the old folder is started. No byte of that folder has changed, so it cannot tell, as in B75. The manual has the operator empty its `mark/`.
`VoteMarkFileTest.originalIsOldAfterARebootOnceItsCopyHasVoted` is expected to fail.
