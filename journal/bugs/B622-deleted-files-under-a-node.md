# B622: a node whose files were deleted under it made neither its note nor its lock again

Found by a tester of the operator's tools, on real processes.

## How it showed

After `find data -mindepth 1 -delete`, the running node recovered as from a lost disk. But `inspect` and `node report` no longer saw that it was running.
And on a network that had had a survey, the orderer refused its own current data at its next start.

## Cause

Both the lock file and the name of the last recovery were made only when the process started. The first form of [B620](B620-an-old-disk-under-a-running-orderer.md)'s fix would have halted such an orderer at once.

## Fix

Each incarnation makes the lock file again if it has gone, and gives the name to a database that is empty. A reader that finds no lock file looks at the database's own lock.

## Cost

None.

## Tests

`InterruptedRecoveryTest.anOrdererWhoseFilesAreDeletedUnderItGoesOnAndCanStartAgain` fails without the fix.

## Attempts to break it

The tester's case was run again on real processes. `inspect` and `node report` refused the running node, and the orderer started again after the survey.

Another tester emptied a node of each layer twice and deleted its lock file, and it held.
