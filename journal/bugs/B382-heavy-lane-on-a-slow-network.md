# B382: one heavy lane stops reads when messages take nearly four seconds

Found by the developer who fixed B307, in the simulator.

## How it showed

It is what remains of [B307](B307-seals-too-old-on-a-slow-network.md). In the simulator, with all nodes up, messages of 3.99 s and one member that offered 500 transfers a second, three reads took 39 to 50 s.
At 20 and at 100 a second they took one round trip.

## Cause

When a batch has not been checked ahead, executors fetch its pieces once the block is final. That makes the seal over 30 s old on arrival, once a message takes 3.75 s.
Holders forward, and executors check ahead, only a bounded weight of each lane's unordered batches. On such a network a batch stays unordered for 16 s or more, so a heavy lane is over those bounds.
By reading, a holder that forwards a false piece has the same effect on that batch.

## Fix

Only the holders' bound mattered. An executor keeps the pieces that it does not check ahead, and uses them when the block comes, with no round trip.

While its newest block is over 8 s old, a holder forwards until the lane has a block's weight unordered, which is the most that a client's send window holds. The executors' bounds are unchanged.

## Cost

There is none while blocks are prompt. While they are late, which includes a stall, a lane can have sixteen full batches forwarded that are never ordered, where it had one to six.
Holders still send only to executors whose links have room. Such pieces can push out others that wait at an executor, which are then fetched. That traffic was not measured at full size.

## Tests

`SlowSealsTest.aHeavyLaneDoesNotStopReads` failed at 500 transfers a second, and is no longer marked. `FloodingTest.whileBlocksAreLateALaneHasOneBlocksWeightForwardedAndNoMore` holds the new bound.

## Attempts to break it

By the fix's author only: one lane at 2,000 a second, and five at 200 each, did not stop reads. Five at 500 each did: see [B452](B452-heavy-lanes-on-a-slow-network.md).

On real processes, a tester then tried 500 transfers a second with delays of 3.9 s. All 25 reads were answered.
