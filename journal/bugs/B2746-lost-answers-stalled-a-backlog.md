# B2746: an executor waited 2 s for pieces whose answers were all lost

**Fixed.** `EveryLieTest.badSnapshotIsToldAndCaughtAndTheLearnerStillGetsATrueOne` showed it in CI, once other changes had shifted its timing.

**Cause.** The timeout for a piece is three times the median holder's slowness, and a holder that owes an answer counts as ever slower. When all answers were lost, the timeout therefore ran to its limit: 2 s, or 10 s for a backlog.
The test drops them until a snapshot is adopted. The learner had just asked for five recent batches, and asked again 50 ms before the test's deadline.

**Fix.** A full link still delivers answers. So an executor's fetchers are patient only while some holder has answered something in the last 1.5 s. One second was too short: `FetchingTest` demands patience with a link that earlier traffic has taken for that long.

**A wrong guess.** The backlog's new limit of 10 s was blamed first, and two tries that changed only its fetcher failed. The five batches were recent, and so took the older fetcher.

**Cost.** Where no answer at all comes within 1.5 s, the first requests are repeated sooner. The tests of slow networks and thin links still pass.

**Test.** That test, unchanged.
