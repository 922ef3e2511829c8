# B285. A vote mark that came back from elsewhere seemed old

Found by a reviewer who was trying to break an earlier fix.

## How it showed

An orderer's folder was moved away, used there and moved back. Its true mark was taken for a restored one. The same would follow a spell on another machine or in a container,
with no reboot in between. On 21 orderers, as when a local network's folder is renamed and renamed back, ordering would halt for good although nothing was lost.

## Cause

[B75's fix](B75-machine-snapshot.md) called every stamp old that the machine did not remember. Stamps have no order, so it could not tell newer from older.

## Fix

The mark has a serial number, which each write raises. The machine remembers the number, and only a lower one is old. So a note that is out of date never makes a false loss, whatever the reason.
The number is at least the time in microseconds, so that it also rises past those of a mark that was lost.

## Cost

The mark has 28 bytes in place of 20, and one in the earlier layout counts as damaged. Each vote writes to memory once, and not twice.
A restore can be missed if the copy is from before a loss of the mark or an earlier restore, and the clock has gone back since.

## Tests

`VoteMarkFileTest.markThatMovedAwayAndCameBackNewerIsNoRestore` failed before the fix. `markFromBeforeTheLossOfTheFileIsOld` keeps what the old rule noticed.

## Attempts to break it

Only by reading, which found nothing: crashes between the file and the note, a mark that is lost or replaced while the node runs, a new node at an old path, and a clock that has gone back.
