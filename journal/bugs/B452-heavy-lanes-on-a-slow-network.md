# B452: several heavy lanes stop reads when messages take nearly four seconds

Found by the developer who fixed B382, in the simulator.

## How it showed

It is what remains of [B382](B382-heavy-lane-on-a-slow-network.md). With twelve storage nodes, messages of 3.99 s and five members that each offered 500 transfers a second, a read got no answer in 30 s.
At 200 a second each, reads were answered.

## Cause

An executor keeps 1 MiB of each holder's forwarded pieces. On such a network more than that waits to be ordered, so the oldest are dropped, and fetched once their block is final. That round trip makes the seal over 30 s old on arrival.

By reading, a lying member can do the same: with junk that pushes out other pieces, or with more than a block's weight unordered, which holders do not forward.

## Fix

The room was counted in pieces' bytes, and a piece is a larger part of its batch in a smaller committee. So 1 MiB held the pieces of 20 MiB of batches with sixty holders, and of only 4 MiB with twelve.
It is now the pieces of 20 MiB of batches at any size, and grows with the capacity. That is what such a network can carry: a block of at most 8 MiB each 8 s, while a batch waits about 20 s.

That alone let flooders fill the larger room too, and `EveryLieTest` failed. So pieces of batches that at most f holders have forwarded still get only 1 MiB.

Retries and hedges had no part in this bug. Giving each holder 16 MiB had also passed, but sixty could then have filled 960 MiB.

## Cost

None at full size, where the room is as it was. All holders together can fill about 60 MiB at any size, which the heap already allowed for.

Members that offer more than such a network can carry, or liars' junk, can still push pieces out. A block that needs them costs a round trip, and its seal is then too old for reads while messages take over 3.75 s.

## Tests

`SlowSealsTest.severalHeavyLanesDoNotStopReads`, unchanged. An executor held at most 32 MiB of pieces in it. With four times its load the room was full, at 58 MiB, and its three reads were still answered. So they were with sixty holders, at its own load.
