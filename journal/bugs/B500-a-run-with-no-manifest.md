# B500: `pay` paid a file again if the journal had its run and the run's manifest was missing

Found by a tester of the clients and connectors, and by a tester of the payers' fixes, on real processes.

## How it showed

A slow `tar` listed `payments/` before a run began, and read `journal/` after it had finished. After a restore of that backup, `pay` waited its five minutes and then paid the unchanged file again, with exit code 0.
An old copy of the folder with a newer copy of the journal did the same. That broke P42.

## Cause

A run was known by its `.run` file, or by what the ledger showed and the journal lacked. A run that the journal had, with no `.run` file, was in neither.
Three other mixtures had the same fault:

- A manifest from before an edit hid the rows that were paid since.
- A run that was partly in the journal and partly forgotten went on as `recovered-...`, without the journal's part.
- A manifest named `recovered-...`, with a better journal that had the run under its first name, found nothing paid.

## Fix

Only the journal and the ledger say what a run has signed. `JournalledRuns` lists the journal's runs from the keys of their lots, so it serves journals of any age, and no format has changed.
A run counts as the journal has it, and as unfinished, unless its manifest lists all that it has paid or may yet pay. A run takes the lots of every name with its fingerprint.

## Cost

Without `--run`, `pay` reads every lot in the journal, where it read only every manifest. That time was not measured. With `--run` it reads one lot of each other run.
While a run has no manifest, a file that shares a payer and payee with it needs `--run`. Running its own file again writes the manifest.

## Tests

Four tests of `MixedRestoreTest`, one for each mixture, fail without the fix. So does `RestoredJournalsIT.onACopyOfTheJournalsAloneWhatTheyHaveIsServedAtOnceAndTheRestIsRecovered`, which now deletes a manifest.

## Attempts to break it

Both testers' scripts were run again, and each file was paid once.

On real processes, a tester then tried missing and stale manifests, half-forgotten runs and duplicate rows. It held.
