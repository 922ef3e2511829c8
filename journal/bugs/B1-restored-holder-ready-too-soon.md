# B1: a storage node on an old copy of its disk said `ready` at once

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

Storage nodes were restored from copies one at a time, each after the last said `ready`, while their acknowledgements of a batch were
delayed. The batch was then ordered, and storage had none of its pieces. The ledger halted for good. Nobody lied. The manual's "wait a minute"
did not help while finality stalled, because a batch expires by ledger time.

## Cause

`StorageReadiness` waited for old promises only if it knew of a loss, and an old copy looks like a restart. The simulator hid this:
`FaultBudget` asked an oracle when a rolled-back node had recovered, and `TruthfulReadiness` checked only wiped nodes.

## Fix

Every start waits, in `OldPromises`, until nothing that an earlier incarnation can have signed can still be ordered.
[B2](B2-wiped-holder-trusts-its-clock.md) says how that time is found. The node signs meanwhile.

Nothing on a disk exempts a start, since a copy can be taken before the first one. The one exemption is the first start of a node by
the very process that has just made its key, as when `up` creates a network. That process says so in the child's environment, with its own process id, and
only the first incarnation is told (`NodeIdentity.keyIsUnused`). A member's node has no such exemption.

The oracle is gone for storage. `TruthfulReadiness` checks after every start that a node which says `ready` has every piece that it ever signed
for and that is or may yet be ordered. Chaos runs have a new fault, which restores each storage node as soon as the last is `ready`.

## Cost

After every start a storage node says `refilling` for 35 s of ledger time, and counts among its layer's faults. Restarting 60 nodes one at a time
takes 35 minutes longer, and a layer that restarts whole shows no margin for that long. No transfer waits for it, and nor does `up` on an existing folder.

## Tests

`RestoredDiskTest`, `RestoredStorageTest` and `RestoredHoldersTest` are the cases that showed it. Five of their ten cases failed before the fix, and the others are controls.
`OldPromisesTest` covers a stall of ten minutes and a copy from before the first start. With the old rule put back, `ChaosRunTest` now fails. With the new one, 700 chaos seeds had no violation.
[Some tests were changed](../replaced-tests.md#waits-for-a-storage-nodes-ready-after-a-restart).

## Attempts to break it

None succeeded. `RollingLossTest` wipes or restores every honest node as soon as the last is `ready`, beside liars that take all the other faults, with bare quorums and late ordering.
With the wait removed, its wiped nodes never recover. Another 400 chaos seeds, from 5001, had no violation. By reading, the exemption of a first start errs only towards waiting.

A machine that is resumed from a snapshot of its memory makes no start, and so did not wait. That is [B180](B180-resumed-from-memory.md).
