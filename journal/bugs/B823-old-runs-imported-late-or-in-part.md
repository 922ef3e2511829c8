# B823: An old run could lose its name, or move to other keys (fixed)

## How it showed

With a damaged journal moved away, as advised, the file of a run without a name was no longer recognised. `payment status` said of a half-paid old run that no more could be paid.
By reading: a folder that was imported late could rename a file that had been paid since, or move a run to other keys between two `pay`s that were opening it, so that both paid.

## Cause

The `.run` files were read only beside a journal, and any imported part decided a run's keys.

## Fix

They are read in any case. Only outcomes decide a run's keys, and the first upgrade finds those. A file's own run stands before an imported name.

## Tests

`StaleOldJournalsIT.anOldRunGetsItsOldReport`. The two late imports have none.
