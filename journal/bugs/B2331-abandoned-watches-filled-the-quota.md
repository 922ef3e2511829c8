# B2331: abandoned watches filled a member's quota, and it was blamed

**Fixed.** Found by reading the code, by a model, and then shown by a test. It was not shown on real processes.

In the simulator, an honest client's callers gave up on 270,000 transfers during an outage of storage. Its executor blamed the member. After the outage it still refused the watch of a new transfer, which other executors had to answer.

**Cause.** A client cannot withdraw a watch, which stays until its id closes. A caller that gives up frees its place in the send window, so nothing bounded an honest client's watches.

**Fix.** A full quota drops the oldest watches of the member's fullest connection, and blames nobody. Clients already ask again for what they still want, so this also serves older ones. Counting abandoned watches in the send window was rejected: it would hold new transfers back until the old ids closed.

**Cost.** A member that floods watches is no longer named. It shows only in `granary_refused_requests_total`. With a full quota it can still use its share of the rate of watches.

**Test.** `ClientLimitsTest.memberWithAFullQuotaStillLearnsOfItsNewTransactions` failed without the fix. `memberOverItsQuotaLosesOnlyItsOwnWatches` demanded the blame. It now demands, within the same 300,000, that the member's oldest watch is gone and another member's older one is not.
