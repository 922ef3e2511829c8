# B135. A backfill that met the background replay left the executor refilling for ever

Found by a reviewer who was trying to break an earlier fix.

## How it showed

An executor that keeps no index replayed history for results that no peer served. When it had replayed 153 blocks, a peer served the blocks from 93 up, and
nothing below them. The executor went on saying that it lacked 92 blocks, all of which it had replayed. A liar can choose that moment.

## Cause

The replay of [B27](B27-replay-turns.md) enters results in the id index in groups, and only then counts them as held. A group ended when it was full, or when
a block was the gap's last as it ran. The backfill lowered the gap's top below the replay, so no further block ran, and the last group was never entered.

## Fix

A replay that may go no further enters the group that it has.

## Cost

None.

## Tests

`ReplayBesideDownloadTest.replayThatABackfillMeetsHalfwayStillClosesTheGap` failed before the fix.

## Attempts to break it

A second reader traced a pause, a close and a backfill during the entering of a group, and found no group that is left out or counted as held before it is entered. Nothing was run.
