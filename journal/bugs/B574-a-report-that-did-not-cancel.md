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

**With both away.** At first a report that found neither the recovered data nor its mark cancelled nothing, since it looks just like B566's report on a backup. Two rules close that:

1. The machine's note of the mark's number also says whether the stamp is a recovery's. If it is, any report raises the number, so the recovered mark is old wherever it is.
2. A reboot loses that note. So an orderer does not start with a recovery's stamp that its machine does not remember. Its operator either reports anew, or deletes `mark/ordering-N.guard` to say that the recovery stands.

A report that shares neither data, mark nor memory with the recovered orderer, as on another machine, changes nothing that the orderer can read. No rule can make it cancel. It does not say that it has, and the manual says where to report.

## Cost

A report that cancels a recovery now writes to the data, and is refused if it cannot. A report on a copy of the data from between `node recover` and the start, without a mark, makes the original old even if it has run since. That orderer then needs a fence.

From `node recover` until the orderer has passed its check at the start, a report on any backup on that machine cancels the recovery. A mark that was away then is old, and must be deleted before anybody can vouch for the data.
In that time a reboot costs a step by the operator, and so does every recovery where the command and the node do not share `/dev/shm`. An orderer that has a guard exits if it cannot read its mark at the start, where it used to try again.

No layout changed, and earlier builds read the new notes. An earlier build's recovery has no guard, may still need both halves to be cancelled, and if cut short may have to begin again with new reports. An earlier build's stamp for a missing mark may be cancelled needlessly, once.

## Tests

In `InterruptedRecoveryTest`, `aReportCancelsTheRecoveryWhileTheMarkIsNotMountedAndARebootDoesNotUndoThat` and `aReportOnOtherDataCancelsTheRecovery` fail without the first fix.
`aReportOnOtherDataCancelsTheRecoveryEvenWhileTheMarkIsNotMounted` was expected to fail, and passes unchanged. Four more tests there cover a refused `node recover` in between, reboots, the operator's word, and an orderer that has run.
The tester's script was run again on real processes, with either half away. The three waited, no second chain was made, and beside the fourth they took its blocks. As in B550, the next survey refused, so both runs end in a halt.
With both away it forked and lost the transfer before the second fix, and ended like those two after it. With the machine's notes deleted as well, the three refused to start until they had reported anew.

## Attempts to break it

A reader suspected that `node report` takes no lock. It is refused beside a running node, on real processes, since each read holds the data folder's lock.
The cancelling write of the mark came between two reads, and is now made under that lock.

Another tester saw the guard hold after a simulated reboot, and found [B655](B655-report-claimed-a-cancelling.md).
