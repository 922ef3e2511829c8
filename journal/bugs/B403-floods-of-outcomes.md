# B403: floods of `Outcomes` or `PiecesWanted` were read as fast as they came

Found by a reviewer who was trying to break an earlier fix.

## How it showed

Over a real link, one node flooded a client's links. They decoded 400 MB a second of `Outcomes`, or 134,000 full `PiecesWanted`, or two million empty ones.
The round trips between the client's thread and a worker, of which each checked reply needs one, fell from over 20,000 a second to between 1,900 and 5,000. The machine was overloaded, and a second run fell less.

## Cause

[B280's fix](B280-unwanted-frames.md) limited only replies to reads. And it counted bytes, so tiny frames cost their sender almost nothing.

## Fix

An executor's `Outcomes`, `Absent` or `Displaced` is unwanted unless it claims something new about an open transaction. All that a holder sends counts as unwanted. A frame counts as at least 256 bytes.
As before, an unwanted message is still acted on, and only the link rests.

## Cost

An honest executor's copies of results that the client already has are read at 2 MiB a second, about 3,500 results, after a burst of 8 MiB. Its other messages wait behind them.
A liar can still pad a message that holds a true new result, or one reply for each read, and is then limited only by its turn.

## Tests

Two cases of `UnwantedRepliesTest` failed before the fix. With the frames reported as unwanted, the same floods were read at under one, 1,900 and 8,200 frames a second.

## Attempts to break it

The cost above fell on copies that the client had itself asked for, and could feed itself. That is [B461](B461-copies-that-were-asked-for.md), and such copies are now read at full speed.
