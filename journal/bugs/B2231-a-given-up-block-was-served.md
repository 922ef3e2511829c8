# B2231: an orderer served blocks that a recovery had given up

The fix of [B2120](B2120-lost-blocks-below-a-gap.md) left this case, and a model then showed it in the simulator. Fixed.

Orderers held a lost branch that was both lower and older than the base. Until their gaps had been filled, they served it to followers.

**Cause.** The handover alone cannot tell such a block from a true one.

**Fix.** An orderer serves no block that a gap parts from a later recovery's opening block. It still keeps and scrubs them. Gaps are filled from the top, so orderers cannot wait for each other in a circle.

**Cost.** While an orderer fetches a lost stretch from before a recovery, followers get the blocks below it from others.

**Test.** `LostBranchBelowAGapTest.noOrdererServesTheLostBranchWhileItsGapIsOpen`, which failed without the fix.
