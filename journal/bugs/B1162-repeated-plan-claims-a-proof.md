# B1162: a plan that repeated a forced one was called proven

**Fixed.** Once an executor has echoed a plan, later rounds must repeat its block, whatever their reports name. `recovery read` still told signers that those reports "prove that no saved transfer is lost", even if the first plan had been forced.

It was found by reading. A repeated plan now says that it is only as safe as the first. Test: the testbed's `RecoveryTest.aPlanThatRepeatsAForcedOneClaimsNoProof`.
