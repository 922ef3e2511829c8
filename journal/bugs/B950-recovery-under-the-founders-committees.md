# B950: no joint recovery once a seat is vacant or a layer has been resized

Fixed, and never released. Found by reading, and seen on real processes.

## How it showed

One orderer of four was expelled, and another lost its disk. `node recover` and `node survey` wanted "one report from each of the 4 orderers".
An amendment needs ordering, so nothing could have brought that ledger back. After ordering had grown to five, the fifth report was "no orderer's".

## Cause

`JointRecovery` counted vacant seats. The report's file and the survey took their committees from genesis, so added executors were never asked either.
A `Genesis` is an `Epoch`, and so the compiler shows no such place.

## Fix

All of them use the present epoch's seats that are not vacant. The thresholds still count every seat. `node fence` names the present quorum.

## Tests

`EnteringTest.aJointRecoveryNeedsNoReportFromAVacantSeat`, and `LaterRecoveryIT`, which runs the commands.
