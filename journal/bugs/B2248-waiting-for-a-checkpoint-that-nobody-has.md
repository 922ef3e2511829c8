# B2248: a wiped executor waited for ever for a checkpoint that every peer had damaged

Found by independent testing of the operator's tools, by a model. [B2071's fix](B2071-complete-was-never-taken-back.md) had caused it.

## How it showed

One byte of an old checkpoint was bad at every executor. One of them got an empty disk, and stayed `refilling`.

## Cause

The peers named the file's head, so the node took it to be obtainable. It gave up a fetch only for a file that it had once had.

## Fix

A fetch that stalls is given up if all but f of the peers have refused that part. The node is then `ready`, and asks again now and then.

A reader also saw that a liar which first refused a head and then named one counted as two peers. It now counts once. That has no test.

## Cost

Each such checkpoint delays `ready` by 30 s. Nothing computes it again.

## Test

`CheckpointFilesTest.aWipedExecutorGoesOnWithoutOneThatIsDamagedAtEveryPeer`, which failed before.
