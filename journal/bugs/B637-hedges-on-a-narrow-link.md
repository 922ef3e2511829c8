# B637: with thirteen executors, bursts of reads can swamp a narrow link

Found by the developer who fixed [B636](B636-steady-reads-at-a-far-gateway.md), in the simulator. It is older than that fix.

## How it showed

All replies to a client passed through one queue that carried 45 a second. The client made 35 reads a second, some in bursts of 77, each with a wait of 10 s. With four executors every read was answered. With thirteen, hardly any was.
No answer was wrong. It was not tried on real processes.

## Cause

This is read from the code, and was not measured. A burst makes reads late, so they are hedged. Each executor has room for a page of hedges, and thirteen pages take such a link longer than a read waits.

## Fix

`HedgeGate` is one rule for the whole link. While replies keep coming in the order of their requests, a late read is only waiting for its turn, and is not hedged. It gets one more copy each time that the reply to a later request overtakes it. It is hedged freely once such a reply took under 150 ms, or none has come for as long.

A liar could drip replies in order. So one read at a time is hedged regardless, and an honest reply to that overtakes all that the liar holds. Room that the executors share was rejected on paper, since liars could use up that of the honest ones.

## Cost

Behind such a liar a read is hedged one round trip later. A liar that lets itself be overtaken can still cause copies on a narrow link.

## Tests

`SteadyReadsTest.norIsItSwampedByThirteenExecutors`, unchanged. `norWhileAThirdOfThemAreSilent` is new. It failed, at 48%, while one overtaking opened the gate to a whole quorum. It failed at 0% with single copies, until repeats passed the gate too and replies older than 10 s counted as traffic.
