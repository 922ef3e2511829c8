# B551: an honest executor was convicted for a block that a recovery gave up (open for a storage node's old disk)

Found by a tester of the recovery's fixes, on real processes.

## How it showed

Three orderers finalized blocks that only one executor heard of, and it attested them to its peers. All four lost their disks. [The survey](B40-restore-from-backups.md) passed, and other blocks took those heights.
The peers then kept evidence that the executor had signed a false root, and two roots. Nothing was lost.

In another run a storage node had seen such a block too. It answered the survey on an empty disk, and got its real one back after the recovery. It stayed `catching-up`, and blamed honest orderers for a broken chain.

## Cause

An executor keeps its peers' attestations for up to 1,024 heights ahead of its own, and kept them through a recovery. A storage node takes the last block on its disk for final, and follows only blocks that extend it.

## Fix

An executor that answers a survey forgets the attestations above the last block that it has seen final. Every executor must answer, and every named block stands, so no attestation of a given-up block is left with any of them.

**What stays open.** The storage node is not fixed. It does not become `ready`, and an empty disk cures it. The manual now says never to put back another disk than the one that answered.
A cure would have the node notice a finalized block that contradicts its own, and follow the chain anew. That was not tried, for lack of time.

## Cost

While an executor has no link to any orderer, any member can make it forget attestations of blocks that it has not seen. It asks again for those that it needs for a seal, but may miss a false root among them.

## Tests

`AttestationTest.anAttestationAboveTheBlockNamedInASurveyConvictsNobody` fails without the fix. The tester's script was run again on real processes, and there was no evidence against anybody.
`GivenUpBlockTest.aNodeFollowsTheChainFromItsOldDisk` is expected to fail, and its control passes.

## Attempts to break it

None yet by another person. By reading, whoever else kept the two attestations could still show them as evidence, since the executor did sign both.
