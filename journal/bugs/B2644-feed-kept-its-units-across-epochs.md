# B2644: `feed --follow` kept its assets and scales across epochs

**Fixed.** Found by reading the code after B2453, by a model. It was not shown on real processes.

**Cause.** The command cached each account's asset and scale for good. If retired keys had forged one, amounts were printed in the wrong scale even after the handover had arrived. A forced recovery alone cannot cause this, since the command stops once an entry that it showed is given up.

**Fix.** `AccountUnits` keeps them for one epoch. After a charter each account is read once more.

**Test.** `AccountUnitsTest` failed while the cache was never emptied.
