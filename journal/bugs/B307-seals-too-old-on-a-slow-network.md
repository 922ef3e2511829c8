# B307: a busy ledger cannot be read when messages take nearly four seconds and storage nodes are down

Found by a reviewer who was trying to break an earlier fix.

## How it showed

With 4 of 12 storage nodes down, a transfer every half second and messages of 3.99 s, one read got no answer in 120 s, the next took 56 s, and a statement got none in 200 s. Transfers were saved.
At 3.5 s, or with all storage nodes up, a read took one round trip.

## Cause

By counting messages: from a block's date to its seal's arrival there are six, which take 24 s. When too few of the holders that forward pieces are up, executors fetch the pieces once the block is final.
That makes eight, and so over 30 s once a message takes 3.75 s. A client refuses a seal that old.

## Fix

A holder whose newest block is over 8 s old forwards its piece whatever its number, and executors take any holder's own piece. The honest holders of a certificate are then enough,
whether the others are down or only withhold. Executors could not have asked early instead: of some batches no piece at all was forwarded.

Nothing new can be asked of an executor. Each holder has the same room there, each lane the same budget, and a holder forwards no more of a lane than before.

## Cost

There is none while blocks are prompt. While they are over 8 s old, which includes a stall and a holder that catches up or whose clock is far ahead, executors get up to 60 pieces of a batch where they got 24.
No message changes its form. An older executor drops the further pieces.

A batch that is not forwarded or not checked ahead still costs the round trip. That is [B382](B382-heavy-lane-on-a-slow-network.md).

## Tests

`SlowNetworkTest.aBusyLedgerIsReadWithAThirdOfStorageDown` is the original case. In `SlowSealsTest` that third signs, and withholds its pieces.

## Attempts to break it

Forged pieces did stop reads: see [B450](B450-a-forgery-wastes-forwarded-pieces.md).

By reading, they bring no wrong batch and no false accusation. Each piece is checked against the signed root before any decoding, a holder can give only its own, and parity pieces were forwarded before.
A holder's room is as it was, and it is ignored once it is caught.

A batch that was not checked ahead had up to 60 pieces hashed on the main thread, which the same fix ends. The traffic of 60 pieces on an overloaded network was not measured.
