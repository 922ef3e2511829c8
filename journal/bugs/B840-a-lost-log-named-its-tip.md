# B840: an executor with a lost log named an old tip to readers

Found by reading, by a tester who wrote none of the echo.

## How it showed

A wiped, restored or just upgraded executor answered `TipRequest` at once, with block 0 or the tip of its copy. Readers take their floor from nine such answers. With five of them and four laggards,
the floor was below a saved transfer although nobody lied, and a laggard could then prove an older balance. The tips were seen in the simulator. No run has shown the read.

## Cause

The survey asks whether a log is intact. `LogServer` did not ask that for a tip.

## Fix

A log that is not intact names no tip until nine echoes since its start have confirmed it. It need not have its older blocks yet.

## Tests

`BlockLogTest.aLogThatMayLackASavedBlockNamesNoTipBelowIt` fails in all three cases without the fix.
