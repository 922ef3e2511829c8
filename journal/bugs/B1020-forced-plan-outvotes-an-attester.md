# B1020: a forced plan gave up blocks that an honest executor had attested

Found by one chaos run in 300. Fixed.

Ordering forked, and two of four executors logged each branch. One of those on the second branch lied: it echoed the first branch to a single peer, which attested three blocks.
With the liar's attestation, a client could have had a receipt. The peer said in its reports that it had confirmed them, but the other three reports agreed on the block where the branches part, and the planner took those.

No other plan was valid, since a base had to be in n − f logs. Now a forced base need only be in f + 1, which every confirmed block is, and the other reports may name lower blocks.
The planner takes only a base that suits every executor that answers. A liar can therefore hold up a forced plan, until the members leave it out with `--without`.

Test: `StoppedExecutorsTest.aForcedPlanKeepsWhatASingleExecutorHasConfirmed`. `forced.pml` models the rule.
