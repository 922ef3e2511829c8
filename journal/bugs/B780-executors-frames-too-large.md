# B780: after a recovery, orderers refused the executors' chain

Found by the first run of `scripts/nemesis/run --disaster wipe-ordering`, on a ledger that was 100 s old.

## How it showed

All orderers had lost their disks. The survey and `node recover` succeeded, but ordering never went on. Each orderer dropped its links to the executors
twice a second: "it sent a frame that is too large". No saved transfer was lost.

## Cause

An orderer took at most 64 KiB in a frame from anybody but an orderer. That rule was older than the executors' block log, whose segments have up to 1 MiB.
The simulator's links have no such limit, and the test on real processes had a chain of under 64 KiB.

## Fix

`LinkRule` lets executors send as much as orderers.

## Cost

A lying executor can make an orderer read frames of 4 MiB, within its quota, as a lying orderer already could.

## Tests

`LinkRuleTest` has the limit, and `scripts/nemesis/run --disaster wipe-ordering` the whole recovery.
