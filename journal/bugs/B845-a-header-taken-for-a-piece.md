# B845: the simulator's checker took a batch's header for its piece

Found by chaos seed 101,544, at full size. The fault was the checker's, and no piece was deleted.

## How it showed

"storage:14 deleted its piece", with no fork. That node had never signed for the batch, and the deleted record was its note that the batch was ordered.

## Cause

`KeptPieces` searched the disk for a record with the batch's id and a piece's data. The pieces of a batch of 159 bytes have eight bytes, which the note held too, probably as the zero of the header's epoch.
So the checker could also have counted a piece that was not there.

## Fix

It searches for the whole piece, with its index and path. That is stricter. The seed passes, with nothing else changed.
