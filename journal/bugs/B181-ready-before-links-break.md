# B181: a storage node that is resumed from memory says `ready` until its links break (open)

## How it showed

[The fix of B180](B180-resumed-from-memory.md) acts when the node finds its links broken. Asked before that, the node still gives the `ready` of its snapshot.
Keep-alive probes end a dead link within about 10 s. A snapshot of a node that lacked most of its links to one layer may never give the sign. Nor need one that is resumed within seconds, since links that
its forgotten life left idle may survive.

## Cause

Until an event comes from outside, the resumed node's state is exactly that of the node at the snapshot, which was rightly `ready`.

## Fix

None. The broken links were tried, and leave this gap. A late timer or a distant tip is an event too, and comes no sooner.

Hearing from a quorum over the old links before each answer would narrow the gap, and not close it. Take two runs:

- In the first, the node is paused for a second at a moment t. It has signed nothing since, and is rightly `ready`.
- In the second, a snapshot is taken at t. For a second, the node's packets to and from honest nodes are lost. It stores a faulty disperser's piece, and its acknowledgement reaches only a faulty orderer.
  Then it is resumed, and the two faulty ones carry on from their own state at t.

No honest node has seen a difference, every honest link is whole, and the node has the same bytes and reads the same clocks. So whatever it asks, it gets the same answers.
The second can be made as short as one sync. That leaves two ways, which were not built:

| Way | What it would cost |
|---|---|
| Answer `ready` only a batch lifetime after each question, once whatever was signed before it has been ordered or has expired | Every probe would take 35 s, which few probes allow |
| Let an acknowledgement leave only once a quorum of orderers has noted that it will, and ask them before each answer | Another round trip for every transfer, and a new protocol |

## Cost

The operator must restart such a node before trusting its `ready`.

## Tests

`ResumedMemoryTest.itIsNotReadyEvenBeforeItHasNoticedAnything` is expected to fail.
