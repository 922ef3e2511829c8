# B2249: an executor that lost its database no longer served its earlier attestations

**Fixed.** Found by independent testing of the disks' fixes, by a model.

## How it showed

One sector of an executor's database was zeroed. `audit` then got 90 of its 1,019 attestations, and one sound file of them was replaced by a shorter one. No transfer was affected.

## Cause

The database lists the files. A file that was not listed was not believed, since after a forced recovery it may attest a branch that was given up. For the same reason the open volume's rows were not salvaged.

## Fix

An executor serves an attestation only if it has the record of that very block. So it can keep them all, wherever they come from: a start lists every file of them, a salvage copies their rows, and
every file that was set aside is read back.

Checking each file before listing it was rejected. It must wait for the refill, and salvaged rows would need a table and a mover of their own.

## Cost

An answer reads the blocks' records too, so it leaves out those that have yet to be refilled, and waits for the repair of damaged ones. A start lists the folder of attestations on the main thread.

## Tests

`LostDatabaseTest`'s two tests of attestations, and `ClosedHistoryTest.attestationsAreStillServedAfterTheLossOfTheDatabase`, failed before.
On real processes, an executor's database was damaged at about height 338, and it came back by a snapshot at 1,095. An audit to height 1,113 got 358 of its roots.

Independent testing found that the first fix skipped a page of attestations while the records had a gap. `StoredBlocksTest` failed for that, and now passes.
