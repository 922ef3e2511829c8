# B683: `pay` still chose one run where several had paid rows of a file

Found by a tester of [B682](B682-advice-names-another-months-run.md)'s fix, on real processes.

## How it showed

Each of three cases paid a row twice.

- A first run never reached the ledger, a stand-in's was refused, and `--retry-refused` then paid it. The plain command resumed the first run unasked.
- January's file was submitted once more. For February's edited file, `pay` then advised January's run alone.
- March had 4,000 standing rows, and April's run was killed after 612 of its own. A journal that knew both only from the ledger advised March's alone.

## Cause

Each earlier fix ranked the runs better, and trusted the nearest once it had paid a row. No ranking is right for every history.

## Fix

For a file that is not exactly a run's, any other run that has sent one of its rows stops the advice. So does, for one that is, any run that has since sent a row that this one has not paid.
`pay` then lists the runs, with how many of the rows each has sent and paid, and when. It advises none.

## Cost

Somebody with rows that recur sees a list of runs, and must know which was this file. The wrong name still pays rows again, as the message says.

## Tests

In `MixedRestoreTest`, `aRunThatWasNeverAnsweredIsNotResumedOnceALaterOneInItsJournalHasSentTheFile` and `noRunIsAdvisedAloneForAnEditedFileIfAnotherHasPaidSomeOfIt` fail without the fix.

## Attempts to break it

Another tester ran all the earlier cases again, choosing the run that signed last, and each paid once. Plain use was unchanged. That tester also found [B684](B684-two-gaps-in-the-list-of-runs.md).
