# B136. A snapshot disowned the blocks that ran while it was downloaded

Found by a reviewer who was trying to break an earlier fix.

## How it showed

An executor ran over a hundred blocks during a slow download, and then adopted the snapshot. It asked its peers for the results of those blocks, and when they refused,
it replayed history from genesis for results that were on its disk. It would not serve them meanwhile.

## Cause

The gap began at the checkpoint from before the download. Since [B29](B29-slow-snapshot.md) the ledger goes on during a download, and so do its checkpoints.

## Fix

The gap begins at the checkpoint that the snapshot replaces. That checkpoint was written together with the id index of every block under it.

## Cost

None.

## Tests

`ReplayBesideDownloadTest.blocksThatRanDuringADownloadAreNotFetchedAgain` failed before the fix.

## Attempts to break it

A second reader traced a checkpoint that passes the bottom of the snapshot's window, one that is being written at the adoption, and an earlier gap. No way was found to a block that counts as held without its id index, or to gaps out of order. Nothing was run.
