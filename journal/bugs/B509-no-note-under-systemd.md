# B509: under the shipped systemd unit an orderer kept no note of its vote mark, and restored folders forked the chain

Found by a tester of the operator's tools, on real processes.

## How it showed

Twelve nodes ran under the unit's filter of system calls. All their whole folders were copied, a transfer was saved, and the folders were restored with no reboot. The orderers said `ready`, and a second root was sealed
at the transfer's height. That broke P2, P7 and P15. Without the filter the orderers noticed the restore.

## Cause

The note of [B75](B75-machine-snapshot.md) was always given to the mark's owner, even if it had that owner already. The unit forbids `chown`, so the note was deleted again, with only a warning.

## Fix

The owner is changed only if it differs, as for the journals' notes. No other production code calls `chown`.

## Cost

None.

## Tests

`VoteMarkFileTest.theMachineRemembersTheMarkOfANodeThatMayNotChown` writes a mark on a thread whose `chown` the kernel refuses.

## Attempts to break it

A developer who did not write the fix ran the tester's script again, under the unit's filter. No warning was logged. After the restore all four orderers said that their disk was old and waited, and the balance was `unknown`.
That build already had [B513](B513-a-copy-at-another-path.md)'s notes, which have no need of `chown` at all. The script applies none of the unit's other settings.
