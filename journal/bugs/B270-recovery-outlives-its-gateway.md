# B270: a closed gateway's recovery could open the journal of files again

Found by a run of the test suite.

## How it showed

Two cases of `GatewayTest` could not delete their folder, once a first journal of files had to recover. Files were made in it after the gateway had been closed.

## Cause

The journal of files is opened for each step. Closing a `JournalRecovery` only ended its loop, and the attempt under way went on to its next step.

## Fix

Closing waits for the step in progress, and no step begins after it.

## Cost

None.

## Tests

`JournalRecoveryTest.aRecoveryThatIsClosedLeavesItsJournalAlone` failed without the fix.

## Attempts to break it

A second reader found nothing, by reading only.

A third reader looked for a deadlock between closing and the lock of the journal of files. There is none, since no step of the recovery is begun under that lock. Closing does wait for as long as another process holds it.
