# B2: a wiped storage node's `ready` depended on its clock

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

The replacement machines' clocks were a minute slow, and the orderers that answered them had not heard of the latest finalizations. Each
wiped node said `ready` at once. A batch that they had all acknowledged was then ordered with no piece left, and the ledger halted for good.

## Cause

The wait ended 35 s after the later of the wall clock and the first tip. A quorum's finalized tips can be any amount older than a block
that the node's last incarnation had followed.

## Fix

A node signs only for a batch that was cut at most 5 s after a final block that it has followed, and that expires at most 30 s after that. So it is enough to bound
the blocks that were final before the start. For each, a quorum voted to finalize with a certificate of that view on disk, and any quorum
that answers includes an honest one of them. `Tip` now also carries the orderer's highest certificate. `ChainTipQuery` verifies those, and fixes the highest view once a quorum
has answered. The 35 s begin when the node has followed a block of at least that view. The clock has no part.

A liar cannot shorten the wait, since the honest answer counts too. It cannot put it off either: a forged certificate is blamed and does not count, a true one
is of a view that has ended, and answers after the quorum are ignored.

## Cost

`Tip` has a new field, with one more certificate while a view is open above the head. A follower checks at most one more certificate from each orderer, at its start.

## Tests

`WipedWithASlowClockTest` is the case that showed it, and failed before the fix. `OldPromisesTest` covers wrong clocks and forged or ever newer certificates, and
`RecoveryTest.aWipedNodeThatIsShownAnOldTipWaitsByTheLatestCertificate` an old tip.

## Attempts to break it

By reading only, and none succeeded. A wiped or restored orderer answers `Tip` once it has its fence. Until it has passed that fence it is one of the f faults, and after that its
highest certificate is above every vote that it lost. A joint recovery finalizes nothing above its fence beforehand, so a bound from before it is high enough, and the chain soon passes it.
