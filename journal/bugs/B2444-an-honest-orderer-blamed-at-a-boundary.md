# B2444: an executor blamed an honest orderer as an epoch began

**Fixed.** Found by chaos seed 111461 of `14182b5a`.

Two orderers sent final block 240. While the first answer was being checked, the executor entered the epoch of a recovery, whose opening block took that height.
The second answer was still waiting, and was then judged against the opening block, so its sender was blamed for a broken chain. That left no evidence, but warned the operator falsely.
The first guess, the last case of `SegmentChecker.check`, was wrong.

A follower now drops the segments and pages of headers that wait when it enters an epoch. It asks again at that moment anyway.
`ChainTipQuery` had the same mistake: its task read the verifier only when it ran, and so could blame an honest tip for `wrong-epoch`. It now takes the verifier when the answer comes.

Test: both cases of `FollowerAtABoundaryTest` failed before the fix. The seed passes too. The pages of headers have no test of their own.
