# B3030: one late seal kept a client patient for five seconds

Found by replaying `searched-bare-quorum-and-flood` with liars in fixed seats, before its release. It cost time only.

One stall of finality made a seal lag by over a deadline. The client then took the ledger for strained for 5 s, and gave lying dispersers four times as long, although the seals were prompt again.
Withdrawn promises had hidden this, and once [they were deleted](../reserved-shortcuts.md) the median wait in that attack rose from 1.5 s to 6.

Two prompt seals in a row now end the strain. `HoardingMembersTest.honestMembersWaitNoLongerThanTheBound` failed with the first form of those changes, and passes with this and the shorter excuses.
