# B2233: `evidence export` did not ask leavers

Found by independent testing of the operator's tools, by a model, which read it. Fixed.

The runbook says to export evidence once a leaver has retired, and then to delete it. The command asked only seated nodes, so what only the leaver held was lost.

**Fix.** It asks the last charter's leavers too, and names those that do not answer.

**Cost.** Once a leaver has been deleted, the command waits 5 s for it, until the next charter.

**Test.** The end of `ConvictedExecutorIT`, which failed without the fix.
