# B2352: a checkpoint that every executor had lost was "being repaired" for ever

**Fixed.** Found by trying a lead in the simulator, by a model.

## How it showed

With one checkpoint file deleted everywhere, each executor was `ready`, and said "it is repairing checkpoints 128; in all it lacks 1 of its files of history, time to go not yet known". An operator would wait in vain.

## Cause

Only `CheckpointKeeper` knew that the peers had refused it.

## Fix

The status says that it is lost, and that the peers cannot supply it. It no longer counts in `files_missing`. A copy that is put back is taken.

Nothing recomputes it, and nothing promises that. It only saves time, whereas a replay through 128 volumes takes hours and a second ledger's heap.

## Test

`CheckpointFilesTest.oneThatEveryExecutorHasLostIsReportedAsLostAndStopsNothing`, which failed before. It also replays lost results across the missing checkpoint.
On real processes all executors stayed `ready`, `audit` reached the sealed root, and `audit --from` that file ended with 2.
