# B32. A lying indexer put off an honest one's repair

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

The only peer with the missing entries completed one stretch just before each timeout. The hole of a 20-minute outage took 970 s to fill, where a replay takes 149 s.

## Cause

`HistoryRepair` began its whole wait again for each stretch.

## Fix

A stretch earns only the time that its replay is allowed, 10 ms a block and 1 ms for 50 results. Peers that are slower than that use up the wait, and the replay begins. They are still asked while it runs.

## Cost

An honest peer that serves more slowly than that can now set off a background replay that turns out not to be needed.

## Tests

`SlowIndexerTest`, which is also the original case. It fails without the fix.

## Attempts to break it

By reading only, and none succeeded. A stretch earns time once, and only when all of it is held.
