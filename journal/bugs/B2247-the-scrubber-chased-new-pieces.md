# B2247: under load a holder's scrubber never reached its older pieces

Found by a model, by reading the code. [A drill](../drills.md#whether-the-scrubbers-finish-a-pass-under-load) had suggested it.

## How it showed

In the simulator, pieces came faster than the scrubber reads, and its pass did not end.

## Cause

A pass began with the newest pieces, and went on to the older ones only when it had reached the end of a table that kept growing.

## Fix

A pass ends where the pieces and their index ended when it began. The next one reads the rest. Raising the pace with the load was rejected, since that takes the disk when transfers need it most.

## Test

`ScrubbingUnderLoadTest`, which failed before.
