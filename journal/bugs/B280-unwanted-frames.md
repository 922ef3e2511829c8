# B280: replies that nobody had asked for took a client's thread

Found by a reviewer who was trying to break an earlier fix.

## How it showed

On the small network, one executor sent a client `Found` frames of 4 MiB without pause, under a request number that was never used. The client's reads
from an honest executor fell from 8,130 a second to 295, and the longest rose from 18 to 304 ms. Nobody was blamed.

## Cause

[B45](B45-heavy-replies.md) bounded what such replies hold, but each was still decoded, for about 70 ms, before the client looked at it. A ban changed nothing,
since a banned node's messages were dropped only after decoding.

## Fix

A client tells its links when a message was of no use: a reply that is not owed, one with more leaves than were asked for, or anything from a banned node.
The links add malformed frames and those of the wrong kind. `UnwantedInput` allows each node 2 MiB a second of that, and beyond it the node's link rests unread.
Nothing is dropped and nobody is blamed, since an honest reply that comes very late is unwanted too.

## Cost

An honest executor that sends over 8 MiB of replies too late holds up what it sends next, by half a second for each MiB. A liar keeps about a thirtieth of the thread.

The answers to `audit` and to the console's look-ups of blocks and batches are still limited only by the sender's turn. Those were not measured.

## Tests

`UnwantedRepliesTest` has what the client reports, and `UnwantedInputTest` the rate on a real link.

The original case was run again with both versions in turn, on a machine that was by then overloaded, so the figures are rough. Without the fix the flood took reads from 370 a second to 13.
With it they went from 674 to between 200 and 300, and the client read about 2 MiB a second from the liar after its burst. Two other runs with the fix had 434 to 582 under the flood, and once 20 during the burst.

## Attempts to break it

Floods of `Outcomes` and of `PiecesWanted` went round the limit, and so did tiny frames: see [B403](B403-floods-of-outcomes.md).
