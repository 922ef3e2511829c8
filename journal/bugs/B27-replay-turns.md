# B27. Four liars made eight honest executors delete their checkpoints at once

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

Eight honest executors took a snapshot, and could not reach the ninth for the older results. The liars refused those, and withheld their attestations until every executor's turn had come. All eight then began again at genesis together, and nothing was saved for as long as history takes to replay.

## Cause

An executor recovered results that nobody served by deleting its checkpoint. The guards against all doing so at once were a timer that stayed expired, and two counts that were in the liars' hands.

## Fix

An executor never deletes its checkpoint. `HistoryRepair` and `BackgroundReplay`, which rebuilt only the index before, now also rebuild results and the id index, on a second ledger, while the node goes on signing. The decision rests only on how long the blocks have been asked for. In a gap there is no record to compare with, so the replay is checked against the hashes of history that the snapshot brought, and never overwrites one with another.

## Cost

Every executor now needs the heap of an indexer: 15,642 MiB as standard, where it was 8,381, and so a machine of 21 GB. It was already allowed that much, and only what is used is resident. A replay in the background is slower than one that has the node to itself, and begins again at genesis after a restart.

## Tests

`ReplayTurnsTest`, the original case, fails without the fix. `CatchUpTest.resultsThatNoExecutorHoldsAnyMoreAreReplayedFromStorage` shows that the results come back.

## Attempts to break it

A backfill could leave the replay stuck: [B135](B135-replay-met-by-backfill.md). No wrong answer was found. `GapChaosTest` mixes outages, withheld results, replays, snapshots, restarts and power cuts, and
checks every root, receipt and claim of absence. It passed on 30 seeds. By reading, a paused replay and a snapshot that is loading are two ledgers, which the heap allows for.
