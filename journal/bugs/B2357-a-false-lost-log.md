# B2357: a sound node warned that its log was deleted or cut

**Fixed.** Seen once by independent testing, by a model.

## How it showed

An orderer logged the warning, though nothing had touched its files. With other threads flushing a real store, 1,000 writes gave 2 to 9 such warnings.

## Cause

One flush began a log just before a write, and another ended it just after. `CurrentLog` then found the write neither in the log that it knew nor in the newest, which was empty.

## Fix

The store still flushes then, since it cannot check a log that it never saw, but does not warn.

## Cost

A log that is cut to nothing during its very first write is saved without a warning.

## Test

`CurrentLogTest.flushesAroundAWriteAreNotReportedAsALostLog`, which failed before.
