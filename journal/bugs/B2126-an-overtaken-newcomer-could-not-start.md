# B2126: a newcomer could not start again after its charter was overtaken

Found by independent testing of epochs and recovery, by a model. Fixed.

A node took its seat and address from its newest directory, which drops an overtaken amendment. So it exited with 2 before it dialed anybody, even once members had signed for it again.

A newcomer now keeps the directory that it joined with, beside its vote mark, and takes its seat and address from that if the newest lacks them. It then waits and dials, as one that kept running does.
The operator's own copy serves too, for a newcomer of an earlier release. That alone would not do, since commands replace it. A retired key is still refused.

Test: `NodeConfigTest.aNewcomerWhoseCharterWasOvertakenStillKnowsItsSeat`, which fails without the fix.
