# B1298: orderers blamed an honest newcomer

Found by three chaos runs in 1,500. Fixed.

An orderer with a gap among its recent blocks asks for them by hash, since it needs them to vote. A newcomer shares that code, but seated orderers take such a request only from each other.
They blamed it for an unexpected message ten times a second, until ordinary history had filled the gap. Nothing was lost.

A newcomer casts no vote, and no longer asks.

Test: `ChangingOrderersTest.aNewcomerWithARecentGapAsksForNothingThatOnlyVotersMay`.
