# B2210: a node's restored folder goes unnoticed after a reboot

**Open.** Suspected from [B75](B75-machine-snapshot.md), and shown by independent testing of the operator's tools, by a model.

## How it showed

An executor's whole folder was copied, with its mark, and the node ran on. The copy was then started with an empty `/dev/shm`. It gave no warning, and became `ready`.
An orderer's mark passed too, but a peer showed it a lost vote. No conflicting echo or vote was shown. P15 excepts only a snapshot of the whole machine.

## Cause

`VoteMarkFile` tells a copy only by the note in `/dev/shm`.

## What is left to try

No fix has been tried. The mark could hold its file's inode and birth time, which a copy changes. These cases need care, since a false alarm on many orderers at once halts the ledger:

- A local network is copied whole on purpose.
- Some file systems have no birth time, or renumber inodes at a mount.
- The time of the last change would also catch a restore in place, but `chown` moves it, as some hosts do at every start.

## Test

`VoteMarkFileTest.restoredCopyIsOldAfterAReboot` is expected to fail.
