# B3390: a pruning ledger that 0.5.0 had stranded stayed so after the upgrade

**Fixed.** Found on real processes by independent testing of the fix of [B3241](B3241-a-forced-recovery-stranded-history.md), by a model.

**How it showed.** Release 0.5.0 made a forced recovery whose base lay in a pruned volume with batches. Its holders jumped over that volume, and were then upgraded.
The older volumes came back, but every holder went on lacking that one. Pruning stopped, and `audit` timed out.

**Cause.** B3241's fix lowers the floor when a holder meets the recovery, and these holders had met it under 0.5.0. They built the old branch's volume again for its proof file, and then dropped that file, since the volume lay below the floor.

**Fix.** A build of the old branch always publishes its proofs. They stay until the new pack exists, since only sound volumes are pruned.
Lowering the floor at the start lost, because holders that are not yet upgraded would raise it again. No format or message changed.

**Tests.** `GivenUpPacksTest.holdersWhoseFloorStayedAboveTheBaseRestoreItsVolume`, and the planted bug `old-branch-built-without-proofs`. The test writes 0.5.0's floor to the disks, and keeps it from the orderers until the volume is packed.
The case that showed the bug was run once more on real processes, with orderers that had pruned above the base. All holders were `verified` 73 seconds after the upgrade, and the audit agreed.

## Leads that remain

The same testing left these. All come from reading, and none has been shown.

- A holder's notice of its floor names no epoch. If more than f late holders send it before they learn of a recovery, the others take up the old floor. The base's volume should now come back even so, but orderers would delete new blocks that no holder has read back.
- After a second branch within one epoch, no block counts as given up. On a ledger that prunes, the floor then stays and no proof file is restored. The orderers' floor stays too, since [B3331](B3331-an-orderers-floor-outlived-a-recovery.md) lowers it only at a new epoch.
- `EntryIndex` and `ClosedEntries` each make a `PageReader` without gaps. Their callers have not been checked.
- An `audit` that has stalled repeats its last line of progress until it times out.
