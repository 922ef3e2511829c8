# B2062: a holder said `ready` with an empty pack

Found by independent testing of the operator's tools, by a model.

## How it showed

`inspect` named a pack of no bytes, and advised starting the node. The node then said that it was intact.

## Cause

A start only listed the files' names, on all three layers. Their contents waited for the scrubber, for up to 20 days.

## Fix

`ready` and *complete* wait for a `StartCheck` of the files, with their labels, and for a `DatabaseCheck`.
Damage to the database keeps the node from being ready at once, but is salvaged only after one to two minutes. Orderers that start together would otherwise give up their votes together.

At first those read only the files that had changed, 512 MiB of the others, and 256 MiB of each table. [They now read everything](B2242-ready-after-a-partial-check.md), at the cost that is given there.

## Tests

`PacksTest.aHolderReadsItsFilesBeforeItSaysThatItIsVerified` and `ClosedHistoryTest`'s `anExecutorReadsItsFilesBeforeItSaysThatItIsVerified` and `anExecutorReadsItsDatabaseBeforeItSaysThatItIsVerified`.
