# B316: restarted orderers overlooked a queue that lay under many empty blocks

Found by a reviewer who was trying to break an earlier fix.

## How it showed

By reading the fix of [B59](B59-voters-ignore-back-pressure.md), and then in a test. Execution stalled for 40 s with the windows full, and all orderers restarted.
They then had 36,000 units of one member ordered ahead of execution, where the windows allow 32,768. A longer outage would have let more through, and so would each further restart.

## Cause

An orderer reads the queue back 64 blocks at a time, and took what it had not read yet to be empty. An outage of execution puts up to ten empty blocks a second on top of the queue.

## Fix

The queue counts as full until it has been read. Blocks that are still on their way to the disk are read from memory, so that an orderer that has just filled a gap does not lose its turn.

## Cost

An orderer that starts, or lacks blocks, while execution is over 64 blocks behind votes only for empty blocks until it has read the rest. It reads more whenever it looks at a proposal.

## Tests

`RestartsWithoutExecutionTest.aQueueThatLiesUnderManyEmptyBlocksStillCountsWhenAllOrderersHaveRestarted` failed without the fix.

## Attempts to break it

In six simulated runs, seven orderers had twelve rounds of restarts, wipes and absences of 10 s while execution was stalled and four executors told each orderer random heights.
The member never had more than 32,000 units ordered. When execution resumed, together with a restart of all orderers, a new batch was ordered within 1.3 s.
