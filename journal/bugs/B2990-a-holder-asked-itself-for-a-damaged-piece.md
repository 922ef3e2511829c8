# B2990: a holder asked itself for a damaged piece, and gave up its database

Found by `PacksTest.aBacklogIsPackedInTheBackgroundAndDamageInItCostsOnlyThatPiece`, when other changes shifted its timing. Nothing was lost.

Packing treats a damaged piece as absent, and fetches it, so that the damage costs only that piece. But a fetch asks the batch's signers, and the holder is one of them.
Its own server then read the damaged row in the ordinary way, so the node halted and salvaged its whole database. That happened whenever its seat was among those asked, which is a third of the time at full size.

The server now reads damage as absence when the node itself is asking. `PacksTest.aHolderThatAsksItsOwnSeatForADamagedPieceKeepsItsDatabase` failed before.
