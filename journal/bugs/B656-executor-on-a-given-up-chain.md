# B656: an executor was `ready` on a chain that a recovery had given up, and was then convicted

Found by a tester of the recovery's fixes, on real processes.

## How it showed

As in [B551](B551-given-up-blocks-in-other-layers.md), one executor alone ran blocks that the orderers then lost. It answered the survey on an empty disk, and got its real one back after the recovery, which the manual forbids.
It said `ready` for a minute while it followed nothing. Then its peers kept evidence of a false root, and `audit` counted 626 of them. No client got a wrong answer.

## Cause

An executor took its checkpoint for final, so a lower tip counted as reached. It sent its attestation of the checkpoint to its peers as soon as it had loaded it, and showed operators every attestation on its disk.

## Fix

The executor's part of this fix, and its tests, have given way to [the echo](../echo.md).

The checkpoint with which an executor starts counts only once a final block extends it, or more than f orderers name it as their tip (`StartCheck`). Until then the executor is `catching-up`, answers no reads, sends and shows no attestation, and takes no snapshot.
If a later final block at the next height has another parent, it halts, and tells its operator to empty its data folder. That takes a quorum's finalization, and the node deletes nothing.

If only blocks above the checkpoint were given up, an executor with no index runs the new ones in their place, as it did before. An indexer kept the old ones' entries, and now halts unless a snapshot skips them ([B676](B676-given-up-blocks-in-the-index.md)). An executor now shows no attestation above the height that it has reached, and a snapshot deletes those that it would have skipped.

## Cost

After a restart, an executor needs one block or the tips from the orderers before it attests its checkpoint or takes a snapshot. While all orderers are down, it cannot help to seal that height, and shows operators no roots.
While ordering stands still at a height that f or fewer orderers name, an executor whose checkpoint is at or above that height stays `catching-up`.
An executor on a given-up checkpoint does not mend itself, and `audit` gets no roots from it. A snapshot deletes the attestations that an executor made between its checkpoint and its last stop.

## Tests

Three tests in `GivenUpCheckpointTest` fail without the fix. Another restarts a healthy executor at each height of a chain that stands still.
On real processes, with the tester's script, the executor said `catching-up` and then `halted`, and there was no evidence against it. With its disk from before those blocks it became `ready`.

## Attempts to break it

A tester found that the index keeps the entries of given-up blocks above the checkpoint, which is [B676](B676-given-up-blocks-in-the-index.md). By reading, more than f lying orderers could name a given-up block as their tip, and whoever kept an attestation from before the recovery can still show it, as in B551.

Another tester restarted executors while ordering was halted, fenced, down, recovered or lying, and all 19,299 transfers and 1,970 reads were right.
