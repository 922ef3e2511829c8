# B3250: pruned blocks took up to 22 s, and got 503 with one archiver down

**Fixed.** Found by independent testing of a pruning ledger through disasters, by a model.

**Cause.** The explorer asked orderers and archivers by turns, and an orderer says nothing of a block that it has pruned. Each wait was then learnt from the whole time of the last request, silent turns included, so it doubled with each look-up. The chain's poller also moved the same turns on.

**Fix.** In a ledger that prunes, every turn of the explorer goes to an archiver, and a repeated request goes to an orderer too. The explorer has turns of its own. A wait is learnt from the sending that was answered.
A node with no link loses its turn, which also ends the report's lead that each old receipt cost 0.7 s for every dead archiver.

Staying with the node that last answered would have let a slow liar keep the explorer.

**Cost.** In a ledger that prunes, the explorer's requests for recent blocks go to archivers too, and wait 0.7 s if none works.

**Test.** The three new cases of `PacedRequestsTest`.
