# B341: a burst makes honest leaders late, and ten stalling leaders then get a stretched deadline

**Open.** It is older than the fix of [B240](B240-room-in-the-certificate.md).

## How it showed

In `searched-one-machine.csv` the ten orderers are silent only at times, and are soon skipped as absent. `one-machine-ten-in-a-row.csv` is the same attack, except that each of them lets its whole deadline pass.
The longest simulated wait was 5.6 s with seed 1 and 7.3 s with seed 2, where the bound allows 4.22 s. With seed 2, one run before the fix of B240 and one with an early form of it left transfers unanswered after 16 s.

## Cause

Fourteen members release their hoards while twenty holders sign each batch apart. Just then honest leaders' views took 250 to 400 ms, even with a block of 12 kB, probably because the orderers were busy with the acknowledgements.
So honest messages did exceed the delay bound, but at the attacker's choice. The deadline rose to between 210 and 280 ms, and the ten stalling leaders came next. Once more than f views in a row had missed it, it doubled
with each further one, to 0.7 s and then 1.8 s. That was traced with and without the fix of [B308](B308-liars-spoil-two-turns.md).

An attack with 30 lying members, of which 14 scatter junk and 16 hoard thin batches, beside such holders and ten slow leaders, gave 6.5 s with an early form of the fix of B240. Its deadline rose in the same way.

## Fix

None. Two things are left to try: a limit on how fast an orderer takes one holder's acknowledgements, and no doubling while the failed views in a row include one that was notarized.

## Cost

None.

## Tests

`BurstBeforeTenLeadersTest` is expected to fail.
