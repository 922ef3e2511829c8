# B180: a storage node that was resumed from a snapshot of its memory stayed `ready`

Found by a reviewer who was trying to break an earlier fix.

## How it showed

In the simulator a node was paused, a twin on a copy of its disk signed for a batch whose certificate was held back, the twin ended, and the node went on.
It said `ready` without the piece. An operator who trusts that goes on to the next node, which is how [B1](B1-restored-holder-ready-too-soon.md) lost a batch.

## Cause

Only a start made a node wait out its old promises, and such a node makes none.

## Fix

The life that the node has forgotten used up its connections, so they all break when it is resumed. `AbsenceDetector` notices when the links to half of the orderers and to half
of the storage nodes break within 15 s. The node then asks a quorum of orderers for the tip anew, and waits just as [after a start](B2-wiped-holder-trusts-its-clock.md). It signs meanwhile.

| Considered | Why not |
|---|---|
| The chain is far ahead | It misses a young snapshot, and a stall of finality. Mere load would trip it |
| A timer fires very late | A resumed machine's steady clock need not jump, and its wall clock may not be trusted. Mere load would trip it too |
| Any broken link, or a third of them | Liars could keep the node from ever being `ready` |

It does not cover the time before the links break, or a node that had fewer than half of either layer's links in its snapshot. That is [B181](B181-ready-before-links-break.md).

## Cost

A storage node that is cut off from most of both layers for long enough to lose its links, or that outlives their restart, is not `ready` until 35 s of ledger time after it hears
from a quorum again. It counts among its layer's faults meanwhile. No transfer waits for it.

## Tests

Three cases of `ResumedMemoryTest` failed before the fix, one of them while finality stalls. Another shows that a restart of all other holders, beside a third of the orderers, does not make a node wait.
No real machine was resumed from a snapshot.

## Attempts to break it

A second reader traced `renewStart` with answers in flight and being checked, and before the first quorum. An old answer is never counted, and a retry is always pending while there is no quorum.
In 20 simulated runs, which were not kept, a node was paused, replaced by a twin and resumed six times, at random gaps of up to 1.5 s. It was never `ready` within a batch lifetime of the last time, and always within 20 s more.
