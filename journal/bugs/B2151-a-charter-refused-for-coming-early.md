# B2151: newcomers waited for ever for a charter that no node had taken

Found by chaos runs: seed 70100667, and 70200283 and 70200557 of the size `between`. Fixed.

The first guess was a fence that the last epoch's orderers could no longer give. All three traces show something else.
A member submitted the next charter within milliseconds of a handover. The new nodes had not heard of it, and answered `stale`, which is final. So none of them knew the newcomers' keys.

**Fix.** A node keeps each member's last submission for an epoch that it has not reached, and answers once it has. Having the submitter repeat it, as [B1299](B1299-an-amendment-that-came-too-soon.md) first did, would have left real members with a false refusal.

**Cost.** One more amendment is held for each member. One whose epoch never comes gets no answer, but `charter submit` refuses that itself.

**Test.** `MembershipTest.anAmendmentWaitsAtANodeThatHasNotHeardOfItsEpochYet`, which fails without the fix, and stands for all three seeds.
