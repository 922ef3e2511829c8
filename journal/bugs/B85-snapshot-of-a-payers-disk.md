# B85: a payer on a snapshot can sign again what the feeds have not shown it

**Fixed for a snapshot of the disk. Open for a snapshot of the machine's memory.**

## How it showed

By argument, while [B10](B10-restored-gateway-journal.md) was fixed, and then in a test. A journal comes back with its marks and their change times, as on a snapshot of a disk or
a machine, or when its own files were moved aside while a copy was used. The brief check at its start finds what has settled. It misses a payment that is still
under way, and whatever it cannot read in 5 s. A retry of those paid twice.

## Cause

All that the journal was compared with lay on the same disk.

## Fix

`MachineMemory` is what a snapshot of a disk cannot take back. Each signing stores the id of the machine's boot and a count in the database, and notes the count
in `/dev/shm` before anything is sent. A journal from another boot, or with a lower count, recovers as a copy does. A kill changes neither.

What stays open:

- **A snapshot that includes the memory.** Take two histories. In one the machine is paused. In the other it signs a payment, the network delays that, and the machine is
  rolled back. In both it goes on with the same bytes and sees the same ledger, so it does the same. If it signs the retry before the id window has passed, the second
  history pays twice. Nor can the two signings share an id, since an id holds its time and a key has none. No fix is possible short of five minutes' wait before each payment.
- **A snapshot of the disk within one boot, if the count is gone too.** That is so in a new container, after `systemd-logind` has cleaned up for a user who logged out, or
  without `/dev/shm`. A missing count could be taken for a restore, but each restart of a container would then cost the wait. A system without `/proc` has no id of its boot either.
- **A member's folder that goes back to before it had a journal of that kind.** It cannot be told from a new folder.

In these cases, delete the journal's `mark-0` and `mark-1`, as [the manual](../../docs/gateway.md#restoring-a-journal) says.

## Cost

- **After every reboot or power cut, and in each move of a container to another machine, a journal signs nothing new for 5 minutes and 5 s from its first use. It then needs an indexer.**
  The gateway's reads wait about 5 s.
- Opening a copy of a journal on the same machine can cost the original that wait.
- Each journal leaves a file of 8 bytes in `/dev/shm` until the next boot, and each group of signings writes it. The gateway's systemd unit no longer has `RemoveIPC`.

## Tests

`JournalRecoveryTest.aSnapshotOfTheDiskDoesNotSignAgainWhatIsStillUnderWay` was the test that was expected to fail. It now passes, with and without a reboot. No real machine was rebooted.
`aSnapshotOfTheMemoryTooDoesNotSignAgainWhatIsStillUnderWay` is expected to fail, and `aSnapshotOfTheMemoryTooIsRemindedOfWhatHasRun` is its control.

## Attempts to break it

- Another user could take the count's place ([B198](B198-another-user-takes-the-count.md)).
- With a count of no bytes, as a full `/dev/shm` would leave it, a snapshot passed, and nothing warned of it. No file system was really filled. With another user's count, an honest journal did not wait.
- By reading: a kill between the two writes leaves the database ahead, which passes, and nothing was sent. Two journals have different secrets, and so different counts.
