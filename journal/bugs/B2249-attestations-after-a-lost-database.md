# B2249: an executor that loses its database no longer serves its earlier attestations

**Open in part.** Found by independent testing of the disks' fixes, by a model.

## How it showed

One sector of an executor's database was zeroed. `audit` then got 90 of its 1,019 attestations, and one sound file of them was replaced by a shorter one. No transfer is affected.

## Cause

The database lists the files. Nothing checks attestations against the chain, so a file that is not listed is not believed, and filing wrote over it.

## Fix

Such a file is now set aside, and never deleted. It is not read back, since after a forced recovery it may attest a branch that was given up.

## What is left to try

List a file again once its rows match the records of their blocks. That has not been tried. The attestations of the open volume are not salvaged either.

## Tests

`ClosedHistoryTest.aFileOfAttestationsThatOutlivedItsDatabaseIsNotOverwritten`. `attestationsAreStillServedAfterTheLossOfTheDatabase` is expected to fail.
