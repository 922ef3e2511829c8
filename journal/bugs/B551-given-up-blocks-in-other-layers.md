# B551: an honest executor was convicted for a block that a recovery gave up

Found by a tester of the recovery's fixes, on real processes.

## How it showed

Three orderers finalized blocks that only one executor heard of, and it attested them to its peers. All four lost their disks. [The survey](B40-restore-from-backups.md) passed, and other blocks took those heights.
The peers then kept evidence that the executor had signed a false root, and two roots. Nothing was lost.

In another run a storage node had seen such a block too. It answered the survey on an empty disk, and got its real one back after the recovery. It stayed `catching-up`, and blamed honest orderers for a broken chain.

## Cause

An executor keeps its peers' attestations for up to 1,024 heights ahead of its own, and kept them through a recovery. A storage node takes the last block on its disk for final, and follows only blocks that extend it.

## Fix

The executor's part of this fix, and its tests, have given way to [the echo](../echo.md).

An executor that answers a survey forgets the attestations above the last block that it has seen final. Every executor must answer, and every named block stands, so no attestation of a given-up block is left with any of them.

A storage node that has followed no block since its start checks a segment that does not extend its last block. If the segment is final, has another parent and is later in time, the node's own block was given up.
It then follows the chain again from the start, as when a piece has vanished, and deletes no piece. It also drops its repairs, since nobody may have a given-up batch any more, and waits out its old promises again.
A given-up block is older than its successors, so showing it again rewinds nobody, and a node that has moved never changes chains.

## Cost

While an executor has no link to any orderer, any member can make it forget attestations of blocks that it has not seen. It asks again for those that it needs for a seal, but may miss a false root among them.

A storage node keeps the pieces of given-up blocks for good. If more than a third of the orderers fork the chain, one that restarts on the older branch now follows the later one, where it used to stall.
A node that owes 4,096 pieces used to follow no block. It now takes one segment after each start, or it could not notice.

## Tests

`AttestationTest.anAttestationAboveTheBlockNamedInASurveyConvictsNobody` fails without the fix. The tester's script was run again on real processes, and there was no evidence against anybody.
`GivenUpBlockTest.aNodeFollowsTheChainFromItsOldDisk` was expected to fail, and passes unchanged. Three more tests there cover a repair of a given-up batch, thousands of them, and an older chain that must not be followed.
On real processes, the storage node followed the new chain from its old disk, and became `ready`.

## Attempts to break it

Another tester had a storage node leave the given-up chain in four runs of four, once with a kill meanwhile. By reading, whoever else kept the two attestations could still show them as evidence, since the executor did sign both.
