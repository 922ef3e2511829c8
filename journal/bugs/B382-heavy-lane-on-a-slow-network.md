# B382: one heavy lane stops reads when messages take nearly four seconds

This bug is open.

## How it showed

It is what remains of [B307](B307-seals-too-old-on-a-slow-network.md). In the simulator, with all nodes up, messages of 3.99 s and one member that offered 500 transfers a second, three reads took 39 to 50 s.
At 20 and at 100 a second they took one round trip.

## Cause

When a batch has not been checked ahead, executors fetch its pieces once the block is final. That makes the seal over 30 s old on arrival, once a message takes 3.75 s.
Holders forward, and executors check ahead, only a bounded weight of each lane's unordered batches. On such a network a batch stays unordered for 16 s or more, so a heavy lane is over those bounds.
By reading, a holder that forwards a false piece has the same effect on that batch.

## Fix

None was tried. The bounds keep batches that are never ordered from filling executors, so they cannot just be raised. Executors would have to learn of a block, with its certificate, before it is final.

## Cost

Only answers are lost, and none is wrong.

## Tests

`SlowSealsTest.aHeavyLaneDoesNotStopReads` is expected to fail at 500 transfers a second. Its control, at 20, passes.
