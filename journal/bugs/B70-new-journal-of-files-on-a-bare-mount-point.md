# B70: a running gateway made a new journal of bank files while its disk was away

Found by a developer, while fixing another bug.

## How it showed

It was found by reading, while [B3](B3-late-mount.md) was fixed. With the journal of files and its lock file both out of reach, as on a disk that has been unmounted,
a running gateway took a file that it had paid, and answered with a report from a new, empty journal.

## Cause

That journal is opened anew for each step, and only its lock file said that it had ever existed. The lock file lies on the same disk.

## Fix

A process also remembers which journals it has opened, and creates nothing in the place of one of those. It answers `journal-failed` until the journal is back.

## Cost

To give up a lost journal of files, the gateway must be restarted.

## Tests

`BankFilesIT.aRunningGatewayMakesNoNewJournalWhileItsOwnIsAway`, which failed before.
