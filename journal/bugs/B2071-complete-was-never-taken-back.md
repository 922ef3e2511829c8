# B2071: a leaver was called retired while its successors lacked a volume

Suspected from reading, and shown by independent testing, by a model.

## How it showed

Three holders lost a pack after their handover. `status` showed them as `refilling`, and told the operator to delete the leaver's data.

## Cause

A node's *complete*, and a leaver's conclusion from it, were set once and never cleared.

## Fix

A node asks its layer at every review, and tells its peers of each change. A leaver is retired only while n − f of its layer are linked to it and say that they are complete.

The same kind: an executor's `ready` and *complete* did not wait for checkpoint files, so disks that were replaced in turn lost them all. Both now wait for each missing or damaged one, until it is here
or the peers' answers show that too few have it. Silence does not show that.

## Cost

After the first change of epoch a node goes on reviewing, ten times a second. A leaver can go back from `retired`. A wiped executor is `refilling` until it has the checkpoints too.

## Tests

`MembershipTest.aLeaverIsRetiredOnlyWhileItsSuccessorsStayComplete` and `CheckpointFilesTest.checkpointsOutliveTheReplacementOfEveryDiskInTurn`.
