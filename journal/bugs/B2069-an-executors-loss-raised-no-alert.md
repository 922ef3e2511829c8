# B2069: an executor's lost or old disk raised no alert

Found by independent testing of the operator's tools, by a model.

## How it showed

An executor started on an old copy of its data, and then on an empty folder. No counter behind `GranaryDataLost` rose.

## Cause

The block log noticed the loss and recovered, but counted and logged nothing.

## Fix

An executor with a seat that starts on a lost log counts `disk_losses`, and warns.

Two more alerts could stay silent, as `promtool` then showed.

- `GranaryDataLost` missed [a second loss](B2211-a-second-loss-raised-no-alert.md).
- `GranaryChainStalled` takes the newest block of any node, so it missed a stall of execution alone. `GranaryExecutionStalled` fires for that.

## Tests

`ClosedHistoryTest.anOldOrEmptyDiskCountsAsALossAndARestartDoesNot`, and two cases in `alerts-test.yml`.
