# B198: another user could keep a journal from noticing a snapshot

Found by a reviewer who was trying to break an earlier fix.

## How it showed

A journal's count was given to another user. The journal then noted nothing, said nothing, and a snapshot of it passed for the journal.

## Cause

Every user can list `/dev/shm`, and the [count](B85-snapshot-of-a-payers-disk.md) had the same name in every boot. So anybody could make that file first after a reboot.

## Fix

The name is a hash of the journal's secret and the boot's id. Another user can still fill `/dev/shm` before a journal's first use in a boot, or take the name once the count
has been deleted. Since a missing count is taken for a restore, that stops payments, and lets no snapshot pass.

## Cost

None.

## Tests

`JournalRecoveryTest.nobodyWhoSawTheCountInAnEarlierBootCanTakeItsPlace` failed without the fix.

## Attempts to break it

- A second reader deleted the count, and emptied it, as the cases above would leave it. A snapshot passed in each, until B85's rule on a missing count.
- By reading: a link in the count's place is not followed, and a file that another user makes between the check and the write is never believed. No second user was really used.
