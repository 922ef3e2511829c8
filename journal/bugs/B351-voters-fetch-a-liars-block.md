# B351: honest turns fail while a liar's block is fetched

This bug is open. It is the cause behind [B308](B308-liars-spoil-two-turns.md), whose fix only keeps the deadline from stretching.

## How it showed

Honest messages took 35 ms. Two liars among seven proposed 100 ms late, kept each block from the next two honest leaders, and abstained. With twelve seeds the longest wait to be ordered was between 1.1 and 1.7 s.
For two liars in a row the bound allows 0.7 s for that, and 1.4 s in all.
With messages of 20 ms, which three sites have, the longest wait among 7 or 13 orderers was 0.73 s. It was not measured among 31.

## Cause

The argument for the bound takes an honest leader's turn to succeed. But a liar's block can be notarized although f honest orderers lack it. They must fetch it before they propose or vote,
which takes half a δ and a round trip, and a late block leaves them no time for that. The honest block is then notarized late, and becomes final only with a later one.

## Fix

[B350](B350-leader-waits-for-a-nullified-block.md) ends the case in which the liar's view was also nullified. Where it was not, the block must be extended. A longer deadline for the next leader would raise the bound.
Voters could send the block to those whose votes they have not seen, but in every view a third of the votes come after the quorum, so that would multiply the traffic. It was not tried.

## Cost

Where honest messages take more than about half of δ, each liar's turn can cost up to two honest turns as well. Safety does not depend on this.

## Tests

`MeasuredDelayTest.liarsThatWithholdTheirBlocksDoNotBreakTheBoundOnTheWait` is expected to fail. In its control the liars are as late and abstain, and withhold nothing.
