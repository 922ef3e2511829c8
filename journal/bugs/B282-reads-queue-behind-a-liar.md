# B282: an executor that was never quite late starved a busy reader

Found by a reviewer who was trying to break an earlier fix.

## How it showed

In the simulator, the first four executors in a member's order answered every read after 190 ms. The client made 1,000 reads a second for 8 s. A second later
2,944 of the 8,000 were answered, and the rest were still queued beside nine idle honest executors.

## Cause

Only 64 reads are asked at once, and [B35](B35-starved-reads.md) counted lateness only from the moment of asking.

## Fix

When a read has queued for 200 ms, the preferred executor loses its place to the next in the order, at most once in 200 ms.

## Cost

While a client has more reads than any executor would answer, it goes round them all, so each silent one costs it 200 ms in every round. That is up to a third of its time.

## Tests

`HedgedReadsTest.executorsThatAreNeverQuiteLateDoNotKeepReadsQueueing`, whose case of four liars fails without the fix.

## Attempts to break it

In the simulator, a client made 3,000 reads a second, twice what it could check. Four executors, together or spread through its order, were silent or took 190, 199 or 250 ms.
Every read was answered, at about 1,200 a second where honest executors alone gave 1,600. That is within the cost above.
