# B110. The reports of a joint recovery could be used again, to fence an orderer too low

Found by a reviewer who was trying to break an earlier fix.

## How it showed

After [a joint recovery](B40-restore-from-backups.md) ordering went on, and one orderer was restored from the same backup again. Its old report described it exactly. So for a day `node recover` would accept the old reports,
fence it only through the old view, and make its vote mark vouch for the backup. It could then vote twice, as in [B7](B7-old-disk-fork.md).

## Cause

A report said only how far the disk had come and whether it was whole, which is the same after every loss of that kind.

## Fix

A report names the stamp in the orderer's vote mark, which a recovery and every vote change. An orderer that has no mark is given a random stamp, which matches no disk.
So `node recover` also refuses an orderer that has voted since its report.

## Cost

A report has two more fields, and `node report` writes a mark where there is none. Once `node recover` has fenced an orderer, it cannot be run there again without new reports.

## Tests

`RestoreFromBackupsTest.reportOfOneRecoveryDoesNotFitTheSameBackupAfterIt` failed without the fix. `CeremonyIT` offers the old reports to a real orderer that has lost its mark for the second time.

## Attempts to break it

A second reader traced a lost mark, a recovery that is cut short and a second restore, and found no way to use an orderer's own report twice. The old reports of the *others* are still accepted for a day, which led to [B190](B190-abandoned-recovery-beside-a-quorum.md).
