# B167: a restored gateway could show an older state than it had shown before

Found by a reviewer who was trying to break an earlier fix.

## How it showed

By reading: the floor is in the journal, so it goes back with it. A lagging or lying executor could then have a read answered from a seal up to 30 s old. The manual said so.

## Cause

A copy's floor was believed, although the copy was known to be one.

## Fix

All that the gateway showed before the restore lies under seals that were made before it. So `JournalRecovery.secureFloor` waits for a seal whose time is past the
gateway's start by the id skew, and takes its height as the floor. Reads, drafts and new streams wait for that, or are answered `below-floor`.
This relies on the gateway's clock being no more than the skew behind the ledger's, as signing does. The commands' own `floor` file is not covered.

## Cost

After a restore or a reboot, the first reads wait about 5 s.

## Tests

`JournalRecoveryTest.aCopyTrustsNoFloorUntilItHasSeenASealFromAfterTheRestore` has the rule. `RestoredJournalsIT` checks the seal of the first read after a restore.
No run has shown a stale read from a real executor.

## Attempts to break it

- The commands' floor went back ([B197](B197-restored-floor-file.md)).
- The marks and the count changed at each opening and signing, and not when the floor rose. So a copy that lacked no signing passed, and its older floor was believed.
  `JournalRecoveryTest.aSnapshotThatLacksNoSigningDoesNotLowerTheFloor` showed that. The count in `/dev/shm` now holds the floor too, and the higher one counts.
- With `secureFloor` believing a copy, `aCopyTrustsNoFloorUntilItHasSeenASealFromAfterTheRestore` failed.
