# B516: a node whose files were deleted under it stayed `ready`

Found by a tester of the core, on real processes.

## How it showed

On a quiet ledger, a storage node's `data/` was emptied while it ran. A minute later it was `ready`, even for `status --confirm`. After three such nodes and a restart,
the batches of about 4,000 saved transfers were gone. If only the files inside `data/db` were deleted, a storage node and an orderer went on signing into them, even under load.

## Cause

Reads, writes and syncs of a deleted file all succeed. The check of [B3](B3-late-mount.md) ran only after a sync or an error, and an idle storage node has neither.
It also looked only at the folder, and not at what was in it.

## Fix

The store itself looks, so nodes and payers' journals are both covered.

- **Before it confirms a synced write,** the folder must be at its path, and `SYNCED` must be the very file that it has open.
- **After every write,** the log in the folder must have grown, or a newer one must have taken over (`CurrentLog`).
- **Every second,** written to or not, it looks for all of these, and for the files that RocksDB lists (`ListedFiles`). The thread that writes does this, so it cannot cross a write or a close.

A loss is a failure of the disk. A journal ends. A node halts, and its next opening judges what is left: it refills an empty folder, and sets a damaged one aside.

A lost log alone is mended instead. Its content is still in memory, so the store flushes it into tables before it confirms anything more. Halting would turn
one tidying of `*.log` files into the loss of every disk.

No check depends on how long anything takes, so a slow disk raises no alarm. A listed file counts as lost only if it is absent and afterwards still listed, which a file that RocksDB has deleted never is.

## Cost

One more `stat` for each write, another for each sync, and a listing of the folder for each new log. Each second the writer stops for up to 1,000 more. The effect on speed was not measured.
A node may say `ready` for about a second after a loss. If only a table or a blob file is lost, that is a second for each 1,000 files of the store.

## Tests

`DeletedFilesTest`. Eleven of its cases failed before, and the other two guard against false alarms. In the tester's run, each of the three nodes now halted and refilled, and executors on empty disks then replayed all 4,928 transfers.

## Attempts to break it

By the author, on twelve real nodes under load. No alarm came in a minute without faults. A node of each layer lost the files in `data/db`: each halted within 3 s, and came back unaided.
Then every log of every node and of the gateway was deleted, and 3 s later all were killed. No open store was damaged, and all 73,695 transfers were there.
The journal of files, which is closed between its uses, was refused as damaged.

Files that are overwritten in place, as by a restore under a running node, are not looked for. Like rot, they are found when they are read, or at the next opening.

On real processes, a tester then tried 866,081 transfers with kills, pauses and frozen disks, and saw no false alarm. But the tester found [B552](B552-a-log-cut-under-load.md) and [B553](B553-a-close-drops-a-lost-log.md).
