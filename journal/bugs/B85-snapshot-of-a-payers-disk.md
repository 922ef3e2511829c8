# B85: a payer on a snapshot can sign again what the feeds have not shown it

**Fixed in 0.3.0.** The ledger now knows each key, and a payer keeps only a cache of which any copy is a safe start. Tests: `ReplicasIT`, `ReplicasUnderFaultsIT`. The rest describes the journals of 0.2.0.

Found by a developer, while fixing another bug.

**Fixed for a snapshot of the disk. Open for a snapshot of the machine's memory.**

## How it showed

By argument, while [B10](B10-restored-gateway-journal.md) was fixed, and then in a test. A journal comes back with its marks and their change times, as on a snapshot of a disk or
a machine, or when its own files were moved aside while a copy was used. The brief check at its start finds what has settled. It misses a payment that is still
under way, and whatever it cannot read in 5 s. A retry of those paid twice.

## Cause

All that the journal was compared with lay on the same disk.

## Fix

**A journal is believed only on evidence, and the lack of evidence counts as a restore.**

- `MachineMemory` is what a snapshot of a disk cannot take back. Each signing stores the id of the machine's boot and a count in the database, and notes the count
  in `/dev/shm` before anything is sent. A journal from another boot, or whose count differs or is gone, recovers as a copy does, and counts on from a random number. A kill changes neither.
  If `/dev/shm` is full or cannot be written, every opening counts as a restore, and the refusal says why.
- A folder with no journal may have gone back to before its first. So a first journal of `pay` or of files recovers from the first block, unless its maker or the
  operator has said within the hour that the folder is new (`NeverPaidFile`). The gateway's journal of keys is made with its tokens, so no earlier caller gets in until the operator hands out new ones.

What stays open:

- **A snapshot that includes the memory.** Take two histories. In one the machine is paused. In the other it signs a payment, the network delays that, and the machine is
  rolled back. In both it goes on with the same bytes and sees the same ledger, so it does the same. If it signs the retry before the id window has passed, the second
  history pays twice. Nor can the two signings share an id, since an id holds its time and a key has none. No fix is possible short of five minutes' wait before each payment.

A folder that pays, and goes back to before its first journal, all within that hour, was [B300](B300-restore-to-before-the-first-journal.md).

After a snapshot of memory, delete the journal's `mark-0` and `mark-1`, as the manual says.

## Cost

- **After every reboot or power cut, and in each move of a container to another machine, a journal signs nothing new for 5 minutes and 5 s from its first use. It then needs an indexer.**
  The gateway's reads wait about 5 s.
- **So does each new container, and each logout where `systemd-logind` has `RemoveIPC`.** Without a usable `/dev/shm`, `pay` and bank files pay nothing, and another user who fills it can cause that.
- A new folder needs `ceremony never-paid` unless it was made within the hour, or else reads all the feeds from the first block.
- Opening a copy of a journal on the same machine can cost the original that wait.
- Each journal leaves a file of 16 bytes in `/dev/shm` until the next boot, and each group of signings and each rise of the floor writes it. The gateway's systemd unit no longer has `RemoveIPC`.

## Tests

`JournalRecoveryTest.aSnapshotOfTheDiskDoesNotSignAgainWhatIsStillUnderWay` was the test that was expected to fail. It now passes, with and without a reboot. No real machine was rebooted.
`aSnapshotOfTheMemoryTooDoesNotSignAgainWhatIsStillUnderWay` is expected to fail, and `aSnapshotOfTheMemoryTooIsRemindedOfWhatHasRun` is its control.
`aSnapshotOfTheDiskIsNoticedThoughTheCountIsGone` has the count deleted, empty, and without its folder. It, `aLaterSnapshotDoesNotPassOnceTheCountHasBegunAgain` and `FirstJournalTest` failed with their rules switched off.
`aKillBeforeTheCountWasNotedCostsNoWait` is a control. No file system was really filled.

## Attempts to break it

- Another user could take the count's place ([B198](B198-another-user-takes-the-count.md)).
- With a count of no bytes, as a full `/dev/shm` would leave it, a snapshot passed, and nothing warned of it. That is fixed.
- Once a lost count had begun again from an old copy's number, a later snapshot was ahead of it and passed. So the count must now match, and begins again at random.
- By reading: a kill between the two writes leaves the database ahead, which passes, and nothing was sent. Two journals have different secrets, and so different counts.
- The word that a folder is new could be used again after a restore ([B300](B300-restore-to-before-the-first-journal.md)).
- `scripts/smoke-release`, with its folders from the ceremony, and `scripts/check-integrating` passed with these rules. So did a minute of `scripts/nemesis`, which is too short for a restored journal to end its wait.
