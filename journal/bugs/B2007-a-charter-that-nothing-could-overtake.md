# B2007: a charter with the greatest deadline blocked every later one

Found by independent testing of lying members, and of access, by models. Fixed.

Of two signed charters, the later to lapse is pending. A drafter chose the deadline 2⁶³ − 1, the others signed without a warning, and its newcomer never started. Nobody could be expelled again.
Only the drafter's own command limited the lifetime. A thief of a node's key could pin its address in the same way, with the greatest serial number.

**Fix.** Neither number counts while it lies over 367 days ahead of the clock (`Horizon`). Signers, nodes and voters refuse such a charter.
It is also left out of directories that come from a peer, a file or a disk, so one that is pending at the upgrade blocks nothing.
A fixed greatest value was rejected, since a liar would choose that one. The horizon moves, so whatever counts can be overtaken a millisecond later.
Handovers are judged as before, so old blocks replay as they did. A recovery's round had such a limit already.

**Cost.** A node whose clock is over a day slow takes a charter of 366 days late. It asks a peer that shows one again each second.

**Tests.** In `MembershipTest`, the two with `NoneCouldOvertake` in their names fail without the fix, and `aHandoverHoldsHoweverFarItsChartersDeadlineWas` guards replay. `NodeConfigTest` has the stored file.
