# B240: junk keeps an honest batch out of block after block

**Open.**

## How it showed

After [B58](B58-hoarding-members.md) was fixed, `searched-void-and-hoard.csv` with seed 2 gave a member at nine tenths of its reservation a wait of 7.2 s
in the simulator, where the bound allows 4.22 s. Seed 3 gave another member 4.5 s, and `searched-one-machine.csv` on three sites gave 6.4 s.

## Cause

A trace of the first shows one batch that was left out of thirteen honest blocks, nearly all full of liars' thin batches, while its lane's later batches
were ordered. Ten slow leaders came next. Room in the certificate is shared in turns, and is not reserved as weight is. The other two were not traced.

## Fix

None yet. Letting one lane's oldest reserved batch take any room that is left, before the spare is served, changed none of the three runs.
Aggregate signatures would make a certificate small whatever liars do.

## Cost

None.

## Tests

`HeavyMemberTest` is marked as expected to fail.
