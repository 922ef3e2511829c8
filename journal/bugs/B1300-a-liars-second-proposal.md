# B1300: a checker held a liar's proposal against the seat's honest owner

A fault of the simulator, found by seed 1002003 on `21ce33f4`. Fixed.

An honest leader proposed a block. A moving liar then took its seat with `censor`, and signed another block for the same view. A peer rightly kept that evidence.
Once the seat had been given back, `FairBlame` called it evidence against an honest node, since it assumed that a moving liar signs no conflicting vote.

It now excuses exactly those votes: a proposal that a faulty leader sent in a view for which it had already proposed another block. A second vote by the honest owner is still a violation.

That seed passes with this change. `CheckersTest.aSecondProposalIsExcusedOnlyIfALiarHadTheSeat` failed when it was undone for a trial.
