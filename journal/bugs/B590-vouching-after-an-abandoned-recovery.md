# B590: an abandoned recovery let an operator vouch for restored data

Found by a tester of the recovery's fixes, on real processes.

## How it showed

An orderer was restored from a backup, and its vote mark showed that. After `node recover`, a new report and a start, `node report --never-restored` said that it "is vouched for".
The manual says that the command refuses if the data or a mark shows a loss. Such a report can lose a saved transfer, but only if the operator's word is untrue.

## Cause

`node recover` deletes the record of a loss and replaces the mark, and [cancelling it](B550-abandoned-recovery-left-a-quorum-armed.md) brought neither back.
The start has no part in it. An orderer whose mark does not fit records nothing, on purpose, and signs nothing, so data that was never restored is still the data on which it last voted.

## Fix

The recovery's stamp has a bit that says that the orderer was not whole, and that nobody could have vouched for it. The report that cancels the recovery on that data then records a loss there, as `node fence` does.

## Cost

The evidence stays with the recovered data. For another backup that is put in its place afterwards, the operator is believed, as for any lost mark.
No layout changed. In an earlier build's stamp the bit is random, so cancelling its recovery may record a loss needlessly, or miss one.

## Tests

`InterruptedRecoveryTest.anAbandonedRecoveryDoesNotLetAnOperatorVouchForDataThatShowedALoss` fails without the fix. Two other tests there still vouch for data that was whole, or had lost only its mark.
The tester's script was run again on real processes, and the command refuses.

## Attempts to break it

Another tester ran its case once with the mark deleted, and it held.
