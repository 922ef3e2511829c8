# B2062: a holder said `ready` with an empty pack

Found by independent testing of the operator's tools, by a model.

## How it showed

`inspect` named a pack of no bytes, and advised starting the node. The node then said that it was intact.

## Cause

A start only listed the files' names, on all three layers. Their contents waited for the scrubber, for up to 20 days.

## Fix

`ready` and *complete* wait for a `StartCheck`. It reads the end and the label of every file. It reads all of a file whose `ctime` is later than the node's last run, and so of every file after a restore or
the loss of the database. Of the other files it reads the first 512 MiB.

They also wait for a `DatabaseCheck`, which reads up to 256 MiB of each table. Damage keeps the node from being ready at once, but is salvaged only after one to two minutes. Orderers that start together would otherwise give up their votes together.

Reading every byte at every start was rejected: a holder gains a terabyte a year, so each restart would count as a fault for hours. Rot that changes no time can begin a second after any check, so beyond those 512 MiB it is left to the scrubber.

## Cost

A start reads up to 64 KiB of each file, so it is no longer independent of the ledger's age. The first start on this release reads all the files. The node signs and serves meanwhile. Neither time was measured on a large ledger.

## Tests

`PacksTest.aHolderReadsItsFilesBeforeItSaysThatItIsReady` and `ClosedHistoryTest`'s `anExecutorReadsItsFilesBeforeItSaysThatItIsReady` and `anExecutorReadsItsDatabaseBeforeItSaysThatItIsReady`.
