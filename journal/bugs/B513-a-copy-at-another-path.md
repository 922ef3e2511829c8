# B513: a copy of an orderer's folder that was started from another path passed for current

Found by a tester of the operator's tools, on real processes.

## How it showed

A stopped local network was copied, and the original then saved a transfer. The copy was started where it lay, on the same machine and in the same boot. Its orderers said `ready`, and a proven balance lacked the
transfer. That broke P2, P7 and P15. At the original's path the same copy was noticed.

## Cause

The note of [B75](B75-machine-snapshot.md) was named after the mark's path and owner. A copy at another path, or one of another user, found no note.

## Fix

The machine remembers one number for each network and orderer. Only a lower one is old, so [a move](B285-moved-mark-seems-old.md) stays harmless.

- A note counts whoever owns it, if it has a tag that takes the orderer's key to make. Without the tag, any user of the machine could make the orderer take a fence.
- The number and the tag are in the name of an empty file. So no user needs the right to read another's file, or opens a pipe that a stranger has put there. The name still [ends in a random number](B360-another-user-takes-a-note.md).
- A new orderer's mark has the number 0. So an orderer that is created again, from a restored member's folder, is old too if the machine remembers a vote of it.
- A note of an earlier build still counts at its own path.

## Cost

- Each vote makes and deletes a file in `/dev/shm`, where it overwrote one. That was not measured.
- Once a copy has voted or been recovered, the original is old and needs a fence. So was it after `node report` on a copy that has no mark, until [B566](B566-report-on-a-backup-without-a-mark.md).
- `inspect` reads no key, so a forged note can make it call a mark old. The node and `node report` are not misled.
- An earlier build's note does not say whose it is. So a copy at another path is noticed only once the orderer has started on this build. An earlier build does not see the new notes.
- A container with a `/dev/shm` of its own is another machine, as before, and stays in B75.

## Tests

`RestoredFolderReportTest.aCopyAtAnotherPathIsNotWholeAndReportingOnItLeavesTheOriginalWhole` failed before the fix. `VoteMarkFileTest` has the copy, the original after its copy, another user's note, forged notes,
a second creation and an earlier build's note. Each of its tests has a network of its own, and every local network has new keys, so no two runs on a machine share a note.

The tester's script was run again. All four orderers of the copy say that their disk is old and wait, and the balance is `unknown`.

## Attempts to break it

By the author, on real processes. A backup from the earlier build, put back in place, was old for the new one, and the current folder upgraded without a fence. Another user's old copy had "lost data". That user's current copy ran
without a fence, and the original had "lost data" afterwards.

On real processes, a tester then tried kills, moves, old copies and changes of build, and found [B566](B566-report-on-a-backup-without-a-mark.md).
