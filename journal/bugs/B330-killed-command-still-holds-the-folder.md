# B330: a killed `pay` makes the gateway report a failed journal

Found by the check of the promises on real processes.

## How it showed

In `scripts/nemesis`, on `637b3980`, `pay` was killed while it paid a bank file, and the gateway had a bank file of its own to decide. In the same 30 ms the gateway answered 503 with `journal-failed`.
It logged an error with a stack trace: "the data folder gateway/files is in use by another process". No disk had failed.

That breaks P20, and sends the operator to a runbook for a failed disk. The answer said to retry, and every payment of the run was made at most once.

## Cause

`FileJournal.exclusively` waits for the lock on `files.lock`, and then takes the folder's own lock without waiting. A living process gives those up in the reverse order.
The kernel closes a killed one's files one after another, so the gateway can get the first while the second is still held. This was read from the code and the record, and not traced.

## Fix

Whoever holds `files.lock` waits up to 5 s for the folder's lock and the database's, since only a dying process can still have them (`DataFolder.awaitRelease`).

## Cost

Each step looks at two more files. If something else holds the folder, the error comes 5 s later.

## Tests

`FileJournalTest.aStepWaitsForAKilledProcessToLetGoOfTheFolder` holds the folder alone, as the dying process does, and lets go once the next step waits. It failed before the fix. No test holds only the database's lock.

## Attempts to break it

A second reader found nothing by reading. The look at a lock cannot free one of its own process, since a folder that the process holds is not opened, and its other threads wait.
