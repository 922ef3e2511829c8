# B80: an orderer's memory grew with the views since the last finalization

Found by a developer, while fixing another bug.

## How it showed

After the fix of [B44](B44-pending-blocks-memory.md), an orderer that started on an hour of notarized blocks without a finalization still took 36 MiB. At that rate
512 MiB are full after about 14 hours. For all that time fewer than a quorum must vote to finalize, while a quorum votes to notarize: ten liars and one orderer that is away.

## Cause

Only a finalization prunes. Until then the orderer kept its own votes, what each certificate says, and each block's header, about 1 kB for each view.
Each step of the protocol also walked the whole run.

## Fix

Votes, certificates and pending blocks are each a `ViewTable`, which keeps its highest views in memory and looks the others up on disk. A block that leaves memory is indexed on disk by
its digest, so that peers can still fetch it. The outcome of a long walk, over ancestors (`AncestorWalk`) or over nullified views, is remembered, and later walks go on from it.
Of a run's blocks, memory holds only the outlines of those that name batches, which backpressure bounds.

## Cost

None while blocks become final. The disk has one new table, which is empty then. A start reads every stored certificate and walks the run once, so its time still grows with the run.
So does the time to judge a proposal whose parent lies deep in a run of views that were all nullified. Entries that have left memory are deleted together, once the head has passed them all,
and blocks only once the chain has no gap.

## Tests

`MemoryWithoutFinalityTest.memoryDoesNotGrowWithTheNumberOfViews` failed before the fix. Two more cases there have an orderer fetch a run that its peers have mostly on disk alone, and check
that an old vote is still known. No real process was run.

## Attempts to break it

By reading only, and none succeeded. A vote is in memory, among the unwritten values or on disk from the moment that it is signed, and is deleted only at or below the watermark. Both the check for a second vote and the check for a rollback look in all three places.
Only one run of nullified views is remembered. So lying leaders that name a near parent and a deep one in turn can have the whole run read from disk again for every second proposal. That was not measured.

It was measured later, and is [B404](B404-runs-read-again.md). The blocks below a deep parent are still read for each such proposal, as the cost above says.
