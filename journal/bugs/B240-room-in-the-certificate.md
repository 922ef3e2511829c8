# B240: some attacks still break the bound on the wait

**Open.**

## How it showed

After [B58](B58-hoarding-members.md) was fixed, `searched-one-machine.csv` on three sites gave a member at nine tenths of its reservation a wait of 7.0 s
in the simulator, where the bound allows 4.22 s. `searched-void-and-hoard.csv` with seed 2 gave 4.28 s.

## Cause

Room in the certificate is shared in turns, and is not reserved as weight is. Traces show that the backlog after ten faulty leaders takes three to five blocks,
and that liars' thin batches take part of each. The run of 7.0 s was not traced, so it may have a further cause. Its holders sign every piece singly.

## Fix

None yet. Two changes to the ranking of lanes helped, and are in [B62](B62-billed-padding.md). Letting one lane's oldest reserved batch take any room that is left,
before the spare is served, changed nothing. Aggregate signatures would make a certificate small whatever liars do.

## Cost

None.

## Tests

`HeavyMemberTest` is marked as expected to fail.
