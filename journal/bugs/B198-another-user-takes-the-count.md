# B198: another user could keep a journal from noticing a snapshot

## How it showed

A journal's count was given to another user. The journal then noted nothing, said nothing, and a snapshot of it passed for the journal.

## Cause

Every user can list `/dev/shm`, and the [count](B85-snapshot-of-a-payers-disk.md) had the same name in every boot. So anybody could make that file first after a reboot.

## Fix

The name is a hash of the journal's secret and the boot's id. Another user can still fill `/dev/shm` before a journal's first use in a boot, or take the name once the count
has been deleted. Those cases stay open under B85.

## Cost

None.

## Tests

`JournalRecoveryTest.nobodyWhoSawTheCountInAnEarlierBootCanTakeItsPlace` failed without the fix.
