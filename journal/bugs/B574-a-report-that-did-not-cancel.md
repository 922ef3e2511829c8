# B574: a new report did not always cancel an abandoned recovery

Found by a tester of the recovery's fixes, on real processes.

## How it showed

The steps were [B550's](B550-abandoned-recovery-left-a-quorum-armed.md), and every operator reported anew. But three did so while `mark/` was not mounted, or while another backup was in `data/`, and put their folders back before the start.
The three carried out the abandoned plan, the chain forked, and a settled transfer was lost.

## Cause

`node report` cancelled a recovery only if it found that very mark beside that very disk. Since [B566](B566-report-on-a-backup-without-a-mark.md), replacing a missing mark no longer made the absent one old.

## Fix

A recovery's stamp is now odd in its incarnation, and other stamps that await a start are even. So the disk and the mark each show a recovery alone.
`node report` replaces that stamp wherever it finds it, in the mark and on the disk, so the cancelling outlasts a reboot. It says that it has cancelled a recovery, and the manual tells the operator to look for that.

**Still open:** a report that finds neither the recovered data nor its mark cancels nothing. It looks just like B566's report on a backup, which must leave the original whole.
A cure would have the machine remember that its last stamp was a recovery's. That was not tried, and would not outlast a reboot.

## Cost

A report that cancels a recovery now writes to the data, and is refused if it cannot. A report on a copy of the data from between `node recover` and the start, without a mark, makes the original old even if it has run since. That orderer then needs a fence.

No layout changed. An earlier build's recovery may still need both halves to be cancelled, and one that was cut short may have to begin again with new reports. An earlier build's stamp for a missing mark may be cancelled needlessly, once.

## Tests

In `InterruptedRecoveryTest`, `aReportCancelsTheRecoveryWhileTheMarkIsNotMountedAndARebootDoesNotUndoThat` and `aReportOnOtherDataCancelsTheRecovery` fail without the fix.
`aReportOnOtherDataCancelsTheRecoveryEvenWhileTheMarkIsNotMounted` shows the open case.
The tester's script was run again on real processes, for both cases. The three waited, no second chain was made, and beside the fourth they took its blocks. As in B550, the next survey refused, so both runs end in a halt.

## Attempts to break it

None yet by another person.
