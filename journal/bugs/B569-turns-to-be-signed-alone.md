# B569: dear junk uses up an honest lane's turns to be signed alone

Found by a tester of the bound's fixes, in the simulator, with scripted holders that enforce no quotas. A developer then repeated it with forty real holders, and an honest batch waited 4.6 s.

## How it showed

All seven orderers were honest. Forty-four lanes kept batches dear, with twenty holders that pad and never answer, and fourteen sent thin junk too. An honest member sent five batches a second, and each was scattered among fourteen junk ids.
From acknowledgement to final block took 2.2 s, and 1.6 s with thirty such lanes. With no faulty leader, the bound allows 1.52 s for the whole wait.
It took 0.2 s with fourteen such lanes, and 0.5 s without the scattered junk.

## Cause

[A dear batch](B340-a-lone-dear-batch.md) waits until its holders have been asked to sign it alone. An orderer asks for eighty batches a second, and lanes take turns. Among 45 lanes that leaves 1.8 for one that needs five.

## Fix

In its lane's turn, an orderer asks about the newest dear batch. A holder's answer also names up to fifteen batches of that lane which it acknowledged before, and still holds. So a lane waits for one turn however often it cuts,
and its batches share the signatures. Batches that are still dear after such a turn go before newer ones. There are no more questions than before, and a holder still signs only once more for each piece.

With forty real holders, the longest wait of fifteen batches, sent five a second, fell from 4.6 s to 0.7 s. That is one process.
For two, the test's 0.7 s at twenty batches a second holds only with its scripted holders, which acknowledge twice a tick and have no quotas. With one acknowledgement a tick, as real holders sign, a tester measured 2.2 s,
and 3.5 s if the batches reach the holders in different orders. Real holders would refuse so many thin batches. With them, two processes showed [B640](B640-two-processes-behind-full-blocks.md).

## Cost

- No format changed. An orderer of an earlier build would ignore an answer that names several batches, but [it cannot connect](B595-an-earlier-build-connects.md).
- Each answer may be up to sixteen times as long, and an orderer prices twice as many batches of a lane with a backlog. That was not measured on real processes.
- A turn among 45 lanes can still take 0.56 s, for which the bound's sum has no term.

## Tests

`CertificateRoomTest.aRunOfDearBatchesIsOrderedWithinTheBoundWhileEveryLaneWantsTurns` has scripted holders, and `ScatteredJunkTest.theyAreWhileEveryLaneWantsTurnsToBeSignedAlone` has real ones. Both fail without the fix.
`CertificateRoomTest.soIsARunOfTwoProcesses` fails if an answer names only eight batches. `HoldingTest` shows which batches an answer names.

## Attempts to break it

A second developer read a first version, in which the orderer named up to eight batches in a turn, and replaced it:

- It broke the limit on questions in `endlessDearBatchesDrawFewQuestionsAndDoNotKeepAnHonestLaneFromItsTurn`. That limit matters: a lane that sent a turn's batches to some holders one by one
  would draw eight answers for one turn, and so use up the holder's rate for an honest orderer. This was read from the code, and not run.
- Lying orderers could draw a new signature with every question, by naming other sets.
- Eight batches a turn are too few for two processes. Their wait passed the bound after three seconds, and kept growing.

Its author attacked the present version with junk at alternate halves of the holders, which left the wait at 0.7 s. A tester then tried two processes, with the results above. Lying shared lanes were not tried.

A tester then found [B640](B640-two-processes-behind-full-blocks.md), which is older. Real processes hardly reached this code.
