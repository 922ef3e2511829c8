# B2061: a sound file that could not be opened was replaced by an empty one

Suspected from reading, and shown by independent testing, by a model.

## How it showed

An executor was not allowed to read one file of its attestations, as after a restore by another user. The file went from 3,126 bytes to 54, and no peer has those rows.

## Cause

`ImmutableFiles.open` gave the same answer for a file that is absent and for one that did not open. A repair keeps only the rows that it can read.

## Fix

A file is absent, unavailable or damaged. An unavailable one reads as damaged, so nothing is concluded from it, and a node that needs it is not `ready`. But it is not replaced, and it is tried again until it opens.
A file of rows in which a read has failed is unavailable too, until that read [has kept failing](B2066-a-sector-that-cannot-be-read.md).

The report proposed to halt the node. Then one file's mode on two of four nodes would stop the ledger.

A holder built one volume at a time, newest first, and waited for it without end. So one volume that could not be built stopped all packing and repair. It now gives way to the others after 15 s without progress, and that time doubles.

## Cost

None is known. `inspect` exits with 2 for a file that it cannot open, where it called that missing.

## Tests

`FilesContractTest` runs on the real and the simulated files. `ClosedHistoryTest.aFileThatCannotBeOpenedIsKept`, and `PacksTest`'s `aPackThatCannotBeOpenedIsKeptAndHoldsUpNoOther` and `aVolumeThatCannotBeRepairedHoldsUpNoOther`.
All failed when the fix was undone for a trial.
