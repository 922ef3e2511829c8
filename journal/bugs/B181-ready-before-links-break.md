# B181: a storage node that is resumed from memory says `ready` until its links break (open)

## How it showed

[The fix of B180](B180-resumed-from-memory.md) acts when the node finds its links broken. Asked before that, the node still gives the `ready` of its snapshot.
Keep-alive probes end a dead link within about 10 s. A snapshot of a node that lacked most of its links to one layer may never give the sign.

## Cause

Until an event comes from outside, the resumed node's state is exactly that of the node at the snapshot, which was rightly `ready`.

## Fix

None. The broken links were tried, and leave this gap. A late timer or a distant tip is an event too, and comes no sooner.
To close it, a node would have to hear from a quorum of its peers, over its old links, before each answer about its status. That was not attempted.

## Cost

The operator must restart such a node before trusting its `ready`.

## Tests

`ResumedMemoryTest.itIsNotReadyEvenBeforeItHasNoticedAnything` is expected to fail.
