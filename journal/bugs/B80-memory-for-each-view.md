# B80: an orderer's memory grows with the views since the last finalization (open)

## How it showed

After the fix of [B44](B44-pending-blocks-memory.md), an orderer that starts on an hour of notarized blocks without a finalization still takes 36 MiB. At that rate
512 MiB are full after about 14 hours. For all that time fewer than a quorum must vote to finalize, while a quorum votes to notarize: ten liars and one orderer that is away.

## Cause

Only a finalization prunes. Until then the orderer keeps its own votes, what each certificate says, and each block's header, about 1 kB for each view.
Each step of the protocol also walks the whole run.

## Fix

None yet. All three would have to be looked up on disk beyond the near views, the vote signer's own votes among them, and a block's ancestry would have to be
derived from its parent's. An orderer that is given a larger heap starts again, and has lost nothing.

## Cost

None.

## Tests

`MemoryWithoutFinalityTest.memoryDoesNotGrowWithTheNumberOfViews` is marked as a known bug.
