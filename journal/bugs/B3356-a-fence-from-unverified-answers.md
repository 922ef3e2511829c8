# B3356: a wiped orderer set its fence from answers that it could not verify

**Fixed.** It was the remainder of [B2991](B2991-ready-on-answers-that-did-not-verify.md), and independent testing of the core, by a model, showed it with a release that was altered to reject true signatures. The orderer stored a fence of 2 while its peers were past view 60, and kept it on the true release. No double vote was shown.

**Cause.** An answer whose certificates did not verify still counted towards the quorum of intact peers, and so raised no fence.

**Fix.** Such an answer counts for nothing.

**Cost.** A liar that forges a certificate now delays a wiped orderer as a silent one does.

**Test.** `RollbackCheckTest.liarCannotRaiseTheFenceWithoutACertificate`. It had relied on the forged answer to complete the quorum. It now demands that there is no fence after that answer, and the same fence as before after a sound one.
