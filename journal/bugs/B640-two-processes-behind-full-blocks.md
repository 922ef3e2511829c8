# B640: a member with two processes waits behind full blocks

Found by a tester of earlier fixes, in the simulator. It is open.

## How it showed

Seven honest orderers and forty honest holders were real. Twenty holders padded their acknowledgements, and 44 lying lanes filled every block. An honest member cut batches from two processes, at a client's pace, for 10 s.
From the cut to the final block took up to 8.2 s with 20 ms links, 8.9 s if the processes were a tick apart, and 6.9 s with no delay. With no faulty leader, [the bound](../../docs/bounded-wait.md) allows 1.52 s for the whole wait.
One process waited 0.9 s, and 1.4 s with 45 ms links, of which the bound allows 1.0 s before execution. With 28 lying lanes two processes waited 0.2 s. No answer was wrong. It is older than [B569](B569-turns-to-be-signed-alone.md).

## Cause

A lane that is alone in its ticks needs 2.6 kB of signatures for each, and earns 3.7 kB a second. So its batches take turns, and two processes soon have over eight without a place.
The honest lane then counts as flooding: it gets no places, and little room beyond a third of the certificate.

## Fix

None yet.

## Cost

None.

## Tests

`ScatteredJunkTest.aLaneOfTwoProcessesIsOrderedWithinTheBoundWhileAllOthersFillTheBlocks` is marked as a known bug.

## Attempts to break it

The tester let a lane have 32 batches without a place. The wait was then 2.2 s.
