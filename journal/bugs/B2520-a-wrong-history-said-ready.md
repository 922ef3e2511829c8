# B2520: an executor said `ready` with a block that it had run wrongly

**Fixed.** Found by independent testing of the first fix of [B2471](B2471-outvoted-by-retired-keys.md), by a model. It broke P73.

## How it showed

One changed class stood in for bad memory, and an executor got one outcome wrong. More than 512 blocks later it took a snapshot, and was never outvoted again. It said `ready`, and its receipt of that transfer failed its proof. No client believed it.

The simulator showed two more ways. The wrong block may run during the download. It may also lie above the checkpoint, and run rightly after a restart, while the index keeps its wrong entries.

## Cause

Only the newest roots were compared with the peers'. A snapshot kept the older blocks unchecked, and the backfill wrote the true hashes over those that would have shown the fault.

## Fix

An executor never writes another hash over one that it has computed. It halts instead, and so again after each restart, until it is wiped.

| Where | What is compared |
|---|---|
| Each stretch of a backfill | Its lower frontier with the stored peaks of held blocks, and its records with any that are stored for the same blocks |
| Before a snapshot is adopted | The ledger's frontier with the sealed history, since blocks run during the download |
| After a start | Each block that runs again, with its stored record |

Comparing only the lowest frontier would not do, since higher ones share its largest peaks, and had replaced them by then.

## Cost

A backfill reads one more row for each block, which is usually absent. A restart no longer cures an executor that was outvoted for a passing fault of its own: it needs the wipe that it has always advised.

## Test

`WrongHistoryTest`. With each of the three comparisons taken out in turn, some of its cases said `ready`.
