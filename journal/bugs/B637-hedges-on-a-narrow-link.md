# B637: with thirteen executors, bursts of reads can swamp a narrow link

Found by the developer who fixed [B636](B636-steady-reads-at-a-far-gateway.md), in the simulator. It is open, and older than that fix.

## How it showed

All replies to a client passed through one queue that carried 45 a second. The client made 35 reads a second, some in bursts of 77, each with a wait of 10 s. With four executors every read was answered. With thirteen, hardly any was.
No answer was wrong. It was not tried on real processes.

## Cause

This is read from the code, and was not measured. A burst makes reads late, so they are hedged. Each executor has room for a page of hedges, and thirteen pages take such a link longer than a read waits.

## Fix

None was tried. Room that the executors share would let liars use up that of the honest ones.

## Cost

None.

## Tests

`SteadyReadsTest.norIsItSwampedByThirteenExecutors` is expected to fail.

## Attempts to break it

None.
