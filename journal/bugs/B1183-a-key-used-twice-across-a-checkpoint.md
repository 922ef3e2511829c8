# B1183: an audit from a checkpoint passed although the member had used a key twice

Found by reading. No release had it.

## Cause

An audit compared only the keys of the blocks that it replayed. The ledger itself refuses a recent key, so one that is used twice is always old. Daily audits, each from the last one's checkpoint,
would nearly always have said `ok` where one from genesis exits with 1.

## Fix

The audit first reads its member's key logs from the executors, and checks them against the checkpoint's state. `KeyReuseTest.aReplayFromACheckpointFindsAKeyThatWasFirstUsedBeforeIt` and `ClosedHistoryIT` cover it.

## Cost

That reading grows with the member's own keys, as a gateway's first start does. Other members' earlier keys cannot fail the audit, and are not read.
