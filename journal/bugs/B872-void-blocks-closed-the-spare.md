# B872: blocks of void batches closed the spare for two seconds

Fixed. Found by `EveryLieTest`, once a shorter linger in the client had shifted its timing.

## How it showed

A disperser's batches each claimed a weight of 1,024, and were void. After three blocks of them, leaders ordered nothing of the shortcut, although the executors were idle. No answer was wrong.

## Cause

An executor reported a block's weight to the orderers after its last slice of transactions. A block with only void batches has no slice, so it counted as queued until the next repeated report.

## Fix

Such a block is reported as soon as it begins.

## Tests

`BatchChecksTest.orderersHearAtOnceThatAHeavyBlockOfVoidBatchesHasRun`.
