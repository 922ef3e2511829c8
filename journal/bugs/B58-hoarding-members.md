# B58: hoarding members held an honest member for twice the bound

## How it showed

`searched-member-hoards.csv` gave an honest member 7.3 s in the simulator, where the bound allows 4.22 s with execution.

## Cause

Fourteen members released their reservations at once, which filled the window of back-pressure that all members shared. The honest leaders
of that moment could order nothing, and ten slow leaders came next.

## Fix

Each member has [a window of its own](B59-voters-ignore-back-pressure.md), as deep as its reservation. Half of that depth was tried, and gave a member at nine tenths
of its reservation 4.4 s where the whole gave 3.7 s. A shared window of 16,384 in place of 32,768 was worse with either.

The kept attacks named their orderers by number, and a change of genesis had scattered them. They now name views, and so does the search.

## Cost

As for [B59](B59-voters-ignore-back-pressure.md#cost).

## Tests

`HoardingMembersTest` failed without the fix. It also checks that each kept attack has the leaders of ten views in a row.
