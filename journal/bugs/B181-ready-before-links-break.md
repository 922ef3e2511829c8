# B181: a storage node that is resumed from memory says `ready` until its links break

Found by a developer or a reviewer during the fixes. Which of them was not recorded.

**Fixed by making `ready` name its height.** No instant answer can cover all that a node has signed, as the two runs below show. So `ready` now claims only that the node is intact through one block: `intact_height` in `status`,
the sentence of `/ready`, and `granary_intact_height`. That is true in both runs, since the forgotten batch can only be in a later block, and a holder that follows such a block is not `ready` until it has rebuilt the piece.
The node's behaviour is unchanged, and wiping a storage node still calls for `status --confirm`. `ResumedMemoryTest.itIsNeverIntactThroughABlockWhosePieceItForgot` replaces the marked test.

The rest of this page describes the state before that.

## How it showed

[The fix of B180](B180-resumed-from-memory.md) acts when the node finds its links broken. Asked before that, the node still gives the `ready` of its snapshot.
Keep-alive probes end a dead link within about 10 s. A snapshot of a node that lacked most of its links to one layer may never give the sign. Nor need one that is resumed within seconds, since links that
its forgotten life left idle may survive.

## Cause

Until an event comes from outside, the resumed node's state is exactly that of the node at the snapshot, which was rightly `ready`.

## Fix

The answer on which an operator wipes a node now rests on evidence that is newer than the question. The manual asks for `status --confirm` before a storage node is wiped or restored.

1. The command asks a quorum of orderers for their highest certificates, and waits for a final block of that view, as [a node does after a start](B2-wiped-holder-trusts-its-clock.md).
   No storage node, in any life, had followed a later block when the question was put.
2. Whatever a node signs expires at most 60 s after the block that it has followed, even while blocks are slow. The command waits for a final block beyond that (`LedgerTimeWait`).
3. It shows a storage node as `ready` only if the node says so at or above that block. A node that follows a block whose certificate names it for a piece that it lacks is not `ready` until it has rebuilt the piece.

The node keeps nothing for this, so no snapshot can hold a part of it, and no member can keep a node from being `ready` by asking. One wait covers all storage nodes, so the operator need not know that any was resumed.
What a node signs and forgets after the question is a new fault, like one just after any answer.

**What stays open** is the instant `ready` of plain `status`, `/ready` and the metrics. Take two runs:

- In the first, the node is paused for a second at a moment t. It has signed nothing since, and is rightly `ready`.
- In the second, a snapshot is taken at t. For a second, the node's packets to and from honest nodes are lost. It stores a faulty disperser's piece, and its acknowledgement reaches only a faulty orderer.
  Then it is resumed, and the two faulty ones carry on from their own state at t.

No honest node has seen a difference, every honest link is whole, and the node has the same bytes and reads the same clocks. So whatever it asks, it gets the same answers, until the batch is ordered or has expired.
The second can be made as short as one sync. An answer from the node's own state is therefore wrong in the second run, or is never `ready`.

| Considered | Why not |
|---|---|
| The node waits a batch lifetime from the first question of a streak | A monitored node is always in a streak, and its snapshot is too |
| Every `status` and `/ready` waits as `--confirm` does | Each would take a minute, and none would answer while the chain stalls. A readiness probe allows seconds |
| A quorum of orderers notes a counter or a lease before the node signs | A snapshot from between the note and the signature agrees with the orderers |
| A quorum of orderers notes each stored batch before its acknowledgement leaves, and is asked before each answer | This would make a round trip enough, though not an instant answer. It adds a round trip and an orderer's sync to every transfer, and a new protocol. It was not built |

## Cost

A minute before each wipe or restore of a storage node, and longer while the chain stalls. Nothing changes in a node.

## Tests

- `ConfirmedReadinessTest` keeps the links whole, and orders the forgotten batch at the last moment, also after a stall and after slow blocks. The node's own `ready` is wrong until then. With a wait of 35 s, the last case fails.
- `ConfirmedStatusTest` has the third step, and `CeremonyIT` runs the command on real processes. No real machine was resumed from a snapshot.
- `ResumedMemoryTest.itIsNotReadyEvenBeforeItHasNoticedAnything` is expected to fail.

## Attempts to break it

A second reader found the argument for the open part sound, and one way to shorten the wait: after a joint recovery, [a quorum of orderers could name an old tip](B420-recovered-orderers-name-an-old-tip.md), which step 1 would take for the start.
That is fixed. The rest was by reading. A node raises its height and notes what it owes in one event, so step 3 cannot fall between them, and no horizon lies more than a batch lifetime after its block.

Two runbooks that give up a disk, and the promises, did not name `--confirm`, and now do. `node replace` and `deploy/` wipe nothing. The rolls of `scripts/nemesis` and the campaign still wait for plain `ready`, on purpose:
they resume no memory, and so test the promise as it stands. The command exits with 0 whatever states it shows, as plain `status` does, so a script must read them.
