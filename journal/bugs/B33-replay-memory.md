# B33. A replay from genesis kept every batch in memory

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

An executor that replayed for results that nobody held remembered 2,646 batches at height 2,500. At the peak that is 0.9 GB for each day of history.

## Cause

`PrefetchBudget` forgets ordered batches from the head of its map. The tip's batches stayed there when the replay began, and would not expire until its end.

## Fix

Ledger time no longer goes back in a live queue: [the replay has a queue of its own](B27-replay-turns.md), which begins empty.

## Cost

None.

## Tests

`ReplayMemoryTest`, the original case, failed before. It now looks at both queues, with the same limit.

## Attempts to break it

By reading only, and none succeeded. The replay's queue is new for each replay, and is never given forwarded pieces.
