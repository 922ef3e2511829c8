# B2323: on a file system without hard links, no draft, order or recovery plan could be written

Found by independent testing of the operator's tools, by a model. The fixes of B2037, B2202 and B2208 caused it.

## How it showed

On exFAT, as a USB stick has it, `trade draft`, `account open` and `recovery sign` of a plan ended with 2. `936464d3` did them all.

## Cause

Those fixes create their files with `AtomicFile.create`, which claimed a name by a hard link. Until then only keys and tokens had used it.

## Fix

Where a link fails, it claims the name by creating an empty file, and then moves the whole one over that. Java has no rename that refuses to replace.

Doing so everywhere was rejected, since a kill at that moment leaves the empty file. A lock file was too, since it would lie beside every draft.

## Cost

Without hard links, such a kill leaves an empty file that must be deleted by hand.

## Test

`AtomicFileTest` failed without the fix.
