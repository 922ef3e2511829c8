# B58: hoarding members held an honest member for twice the bound

Found by the reviewers who listed the bugs of `c6cf5506`.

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

These are the longest waits, in seconds, of single simulated runs of 6 s on three sites, with one honest member at nine tenths of its reservation. The bound allows 4.22 s.
The seed is 1 unless it is given. Only the last two rows, and the first figure of each of the first three, are from after the last change to the ranking of lanes. The other files in `scripts/faults` were not run again, nor was any on real machines.

| Attack | Longest wait |
|---|---:|
| `searched-member-hoards.csv`, seed 37; the same with 40 members hoarding | 3.9; 4.1 |
| `searched-hoard-and-stall.csv`, seeds 1 and 2 | 3.7; 3.8 |
| `searched-bare-quorum-and-flood.csv`, seeds 1 and 3 | 3.6; 3.5 |
| `flood-and-stall.csv`, `forged-void-and-stall.csv`, `ten-leaders-in-a-row.csv` | 3.5; 2.4; 2.1 |
| `stretched-deadline.csv`, `hidden-blocks.csv` | 2.3; 1.7 |
| `bare-quorum-and-burst.csv`, seeds 1 and 2. Before the fixes of B57 and B61, seed 1 gave 5.0 | 3.3; 3.9 |
| The worst of a fresh search of only 28 attacks, seed 240 | 3.6 |
| `searched-void-and-hoard.csv`, seeds 2 and 3 | **4.28**; 4.22 |
| `searched-one-machine.csv` | **7.0** |

What still exceeded the bound was [B240](B240-room-in-the-certificate.md).

## Attempts to break it

`searched-one-machine.csv` was run again and traced, which is in [B240](B240-room-in-the-certificate.md). No window held the heavy member back in that trace. No fresh search was made.
