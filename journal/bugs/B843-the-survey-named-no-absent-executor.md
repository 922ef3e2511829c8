# B843: the survey did not say which executors to keep stopped

Found by following the manual on real processes.

## How it showed

The manual says to keep an executor stopped if it did not answer the survey. A survey that succeeded named none. Such an executor was started before the orderers, its peers took its later blocks, and the ledger halted.

## Fix

The survey names each executor that did not answer, or that ends on a later block. It also waits, for 15 rounds at most, while the others may be taking such a block.

## Tests

`OrderingFailuresIT` demands the name of the executor that stays down. The wait never had a test. `0040fee5` deleted it with the survey, when recovery became [a change of epoch](../epoch-recovery.md).
