# B2353: restarting a node with a large disk raised `GranaryNodeNotReady`

**Fixed.** Found by reading, by a model. [B2242's fix](B2242-ready-after-a-partial-check.md) caused it.

## How it showed

A node is `refilling` until it has reread its disk. Above about half a terabyte that outlasts the alert's 15 minutes. This is by arithmetic; no such disk was tried.

## Cause

The alert could not tell that check from a node that is stuck.

## Fix

Nodes count what the check has read, in `start_check_bytes_total`. The alert leaves out `refilling` while that rises, unless the node has restarted three times within an hour.
`ready` means what it did, and the node still counts against its layer's margin. So in a layer of four, `GranaryLayerMarginSpent` still fires, and is true.

## Cost

A node that is also `refilling` for another reason is reported only 15 minutes after its check.

## Test

The case in `deploy/alerts-test.yml` that names this bug, which failed with the old rules. `FileScrubberTest.everyStartReadsEveryByte` checks the counter.
