# B540: a report that rejected a repeat raised no floor

Found by a tester of the clients and connectors, by reading.

## How it showed

`AM05` and `DU04` say that a payment was made, and name its transaction. The gateway and the command line share the journal of files, but each has its own floor.
If one had paid and the other rejected the repeat, the second's floor stayed below that payment. A later read from a lagging executor could then lack it. No such read was seen.

## Cause

A report's height counted only the answers to its own transactions.

## Fix

A report with a payment that was not signed also has the floor of the journal of files, which is at or above every payment that the journal knows of.

## Cost

Such a report opens the journal once more.

## Tests

`RestoredJournalsIT.aRejectedRepeatRaisesTheFloorToThePaymentThatItTellsOf` pays through the gateway, and gets `AM05` from the command line. Without the fix its floor did not move.
The gateway takes its floor from the same method of the report.

## Attempts to break it

None yet.
