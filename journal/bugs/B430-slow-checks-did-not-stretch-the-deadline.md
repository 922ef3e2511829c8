# B430: slow checks of signatures no longer stretched the deadline

Found by a reviewer who was trying to break an earlier fix.

The fix of [B308](B308-liars-spoil-two-turns.md) caused this.

## How it showed

In the simulator, 7 and 13 orderers had quick links and disks, and workers that took up to the given time over a task, as on a saturated machine. The old rule is the planted bug `deadline-stretched-unmeasured`.

| Among 13, tasks of up to | Old rule | With B308's fix | Now |
|---|---:|---:|---:|
| 110 ms: the median wait | 0.39 s | 1.5 s | 0.38 s |
| 140 ms: the median wait | 0.48 s | 1.8 s | 0.47 s |
| 200 ms: the median wait | 0.66 s | some batches were not ordered | 0.67 s |
| 400 ms: the longest time without a final block | 3.7 s | 11.6 s | 3.8 s |

## Cause

An echo is answered on the main thread, so it was on time. Most turns failed, but a finalization now and then kept the rule for a stall from applying, and so the deadline stayed at 150 ms for good.

## Fix

An echo's time now includes every check that a turn needs, as it already included the syncs. The peer reports how long it takes to check a block, and the orderer that asked adds how long its last check of votes took.
Both times include the wait for a worker. A liar chooses how hard its own block is to check, so the peer keeps a time for each leader, and leaves out the f longest.

## Cost

The second field of `Echo` is now `handling_millis`, with the same number and type. Liars that keep an orderer's workers busy do make its honest checks slower, and that counts. Each can have only two checks running.

## Tests

`MeasuredDelayTest.slowChecksOfSignaturesStretchItWithinTwoLaps`, which fails with the planted bug `slow-checks-not-measured`. That the f longest times are left out has no test, because the simulator's tasks take no longer for a harder block.
