# B851: a holder called itself intact before a piece was synced

Fixed. Found by `ResumedMemoryTest.itIsNeverIntactThroughABlockWhosePieceItForgot`, once blocks came early enough to overtake a holder's sync.

A holder's `ready` named the height that it had followed, although the piece of a batch in that block could still be on its way to the disk. It had not yet acknowledged that piece.
`ready` now names the height below the first such block.
