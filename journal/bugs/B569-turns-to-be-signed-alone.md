# B569: dear junk uses up an honest lane's turns to be signed alone

Found by a tester of the bound's fixes, in the simulator, with scripted holders that enforce no quotas. A developer then repeated it with forty real holders, and an honest batch waited 4.6 s. This bug is open.

## How it showed

All seven orderers were honest. Forty-four lanes kept batches dear, with twenty holders that pad and never answer, and fourteen sent thin junk too. An honest member sent five batches a second, and each was scattered among fourteen junk ids.
From acknowledgement to final block took 2.2 s, and 1.6 s with thirty such lanes. With no faulty leader, the bound allows 1.52 s for the whole wait.
It took 0.2 s with fourteen such lanes, and 0.5 s without the scattered junk.

## Cause

[A dear batch](B340-a-lone-dear-batch.md) waits until its holders have been asked to sign it alone. An orderer asks for eighty batches a second, and lanes take turns. Among 45 lanes that leaves 1.8 for one that needs five.

## Fix

There is none yet. Whether real holders' quotas allow the attack has not been checked.

## Cost

None.

## Tests

`CertificateRoomTest.aRunOfDearBatchesIsOrderedWithinTheBoundWhileEveryLaneWantsTurns` is expected to fail.

## Attempts to break it

There is no fix to attack.
