# B655: `node report` said that a recovery was cancelled although it could not cancel it

Found by a tester of the recovery's fixes, on real processes.

## How it showed

After `node recover`, two operators reported anew on a backup with an empty `mark/`, while `/dev/shm` was read-only. Each report said `The earlier recovery is cancelled`. With their folders back, the orderers carried it out.

By reading, the tester also saw the opposite: a report that failed on a bad `--out`, or ran with `--json`, cancelled a recovery and did not say so.

## Cause

With data and mark both away, [only the machine's note cancels](B574-a-report-that-did-not-cancel.md), and a failure to write that note is only a warning. The sentence was only in the text of a report that succeeded.

## Fix

After its writes, `node report` reads the machine's notes again. If the last is still a recovery's, it writes no report, and tells the operator not to start the node and to report again. Without that report no new recovery can be planned.
A report that fails after it has cancelled says so in its error, and the JSON has `cancelled_recovery`.

## Cost

While the machine remembers a recovery and `/dev/shm` cannot be written, every report is refused, even one that has cancelled the recovery in the data or the mark. The report that is then repeated says that it has cancelled it.

## Tests

In `InterruptedRecoveryTest`, `aReportThatCannotReplaceTheMachinesNoteIsRefused` and `aReportSaysThatItCancelledARecoveryAlsoWhenItFailsOrPrintsJson` fail without the fix. The first blocks the note by giving it the highest number.
The tester's script was run again with a read-only `/dev/shm`, and both reports were refused. The script starts the orderers regardless, and they then carry out the recovery, which nobody was told is cancelled.

## Attempts to break it

Another tester's reports with a bad `--out`, with `--json`, on a backup and with no mark all answered rightly.
