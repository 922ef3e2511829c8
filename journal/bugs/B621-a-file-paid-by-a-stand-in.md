# B621: `pay` paid a CSV twice when its own journal came back after a stand-in

Found by a tester of the clients and connectors, on real processes.

## How it showed

`pay wages.csv`, with no `--run`, ended with 3 while storage was down. With an older copy of `payments/`, or none, the same command recovered and paid the file as a new run.
The first journal then came back and recovered too. The same command resumed the first run, whose rows had expired, and paid every row again.

## Cause

The recovery found the second run. But of two runs with the same payments `PaymentRunMatcher` took the one written last, and a run counts only the forgotten payments of its own name.

## Fix

A run is not resumed unasked if a forgotten run of another name has made any of the file's payments. The command signs nothing, and names both runs.

## Cost

After a restore, somebody who pays the very same file each month may have to name the run. With `--run` nothing is asked, since two names are two runs.

## Tests

`MixedRestoreTest.aRunIsNotResumedUnaskedIfAnotherCopyOfTheJournalHasPaidAnyOfItsFile` fails without the fix.

## Attempts to break it

In the tester's case, run again on real processes, the command named both runs and ended with 3. The payee was paid once. Another tester found two ways round it, which are [B660](B660-two-ways-round-a-rival-run.md).
