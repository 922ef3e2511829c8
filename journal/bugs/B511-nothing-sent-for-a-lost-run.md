# B511: after a restore, `pay` said "nothing sent" of a run that had been sent and refused

Found by a tester of the payers' fixes, on real processes.

## How it showed

A named run was refused, and `payments/` was restored from before it. The same command then stopped with exit code 2, which broke P40.
A test reproduced that, and showed another case: a lost run that had paid also gave 2 if its file was gone.

## Cause

A lost run counted as sent only if it had settled something. And until the file had been read, a folder with no manifests counted as one that had sent nothing, whatever the journal and the ledger showed.

## Fix

A run has been sent if it has a manifest, a lot, a forgotten payment or a forgotten refusal. `pay` judges that when it has opened the journal, when it has read the ledger, and when it has read the file.
A file that cannot be read may belong to any run whose path is lost.

Until the journal is open, the manifests rule nothing out. Only a folder that has no journal, and is known to be new, has sent nothing. That holds for bank files too, since a folder may have gone back to before its first journal.

## Cost

While a run has no manifest, a file with no readable row and no `--run` gives exit code 3, where it gave 2.
So do a mistyped `pay` and a bank file that cannot be read, in every folder that is not known to be new.

## Tests

`MixedRestoreTest.aForgottenRunThatWasOnlyRefusedHasBeenSent` fails without the fix. So do two new checks in `RestoredJournalsIT.onACopyOfAllTheFoldersNothingIsPaidTwiceAndEveryRetryGetsItsOutcome`,
`ExitCodeTest.aMistypedRetryIsInDoubtThoughItsFileAndItsManifestAreGone` and `ExitCodeTest.aFolderWithNoJournalRulesOutAnEarlierTryOnlyIfItIsKnownToBeNew`.

## Attempts to break it

On real processes, a tester then tried a lost run that was refused. It held, but `pay` still ended with 2 if the file was missing and an option was mistyped as well.
The rule for the time before the journal is open came of that. The tester's script was run again, and now gets 3, though its race for a refusal was not won this time, so the lost run had paid. Nobody else has tried to break that rule.

A later tester's 13 broken commands, with `payments/` or the whole folder gone, ended with 3, except a bare `pay`.
