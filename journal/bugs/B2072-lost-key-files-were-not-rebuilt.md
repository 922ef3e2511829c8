# B2072: key files that all executors had lost were not rebuilt

Suspected from reading, and shown by independent testing, by a model.

## How it showed

One closed file of a key log was deleted on all four executors. They stayed `refilling`, and a gateway with no cache never became ready.

## Cause

A lost page of keys was only ever asked of the peers. Only lost results and entries started a replay.

## Fix

Pages that the peers do not serve start the same replay, after the same wait. It begins at a checkpoint below the last entry before the loss, and stores what the blocks add to the damaged files. Those are checked against the log's tree, as fetched pages are.

Making a gap of those blocks was rejected, since the executor would stop serving results that are sound.

## Cost

Payers with no cache still wait for the replay.

## Test

`ClosedHistoryTest.filesThatEveryExecutorHasLostAreComputedAgain`, with `keys`.
