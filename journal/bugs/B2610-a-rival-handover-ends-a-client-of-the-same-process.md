# B2610: a rival handover ends another client of the same process

**Fixed.** Found by reading the code for [B2523](B2523-a-rival-handover-strands-a-node.md), by a model, and shown in the simulator only. It takes stolen keys.

**How it showed.** The clients of one process offer each other their directories. If two had taken different handovers of one epoch, the offer threw, which ends a client, and a gateway with it.

**Cause.** `ClientMembership.offer` merged any directory of the same epoch, and a merge refuses a rival handover.

**Fix.** It passes over such a directory. Each client decides by the executors.

**Test.** `MembershipTest.aClientOutlivesARivalHandoverFromAnotherClientOfItsProcess`.
