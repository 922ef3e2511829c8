# B2321: one lying executor could make a recovery need `--force`, which then lost a saved transfer

Found by independent testing with lying nodes, by a model. It is of the kind of B2002, whose fix missed it.

## How it showed

All orderers lost their disks, and the executors lost power. A liar gave an honest executor that lagged the last block under a bridge, and was otherwise silent.
Three honest logs were intact and on one branch, but `recovery stop` said that only `--force` could go on. The forced plan dropped that block, which had a saved transfer. It showed in both runs, against P85 and P18.

## Cause

An executor reports only on blocks up to its tip, and only a block with a finalization of its own became the tip. Since the log had the block, nothing asked for it again, and no later one came.

## Fix

A stopped executor stands by every stored block whose time has come, whatever proof it came under. It echoes nothing any more, and its reports compare with what it had echoed when it stopped.
That also covers a block that arrived in one segment with a later one that is dated in the future, which has no test.

| Option | Why not |
|---|---|
| Echo bridged blocks too | A peer could not fetch such a block from the echoer, so one liar could leave the honest logs with different last echoes |
| Fetch the finalization of the log's top | The liar can add a further block, whose finalization no honest node has |

## Cost

A stopped executor reads each such block once more.

## Test

`OddProofsTest.anExecutorThatWasGivenTheLastBlockUnderABridgeReportsOnIt` failed without the fix.
