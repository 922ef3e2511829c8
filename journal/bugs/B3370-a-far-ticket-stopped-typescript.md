# B3370: one customer's far ticket stopped TypeScript's drafts

**Fixed** before any release. Found by independent testing of the fix of [B3218](B3218-far-draft-could-not-be-called-off.md), by a model. An account called off a ticket with the deadline 2^63 - 1. Its record never left the register, and TypeScript could not read it as the proof that the tickets after it are unused, so it neither sent nor called off those drafts.

**Cause.** That fix took away the upper bound on a call-off's deadline, and put none in its place.

**Fix.** The deadline must be below 2^48 ms, as a draft's is. Both take the bound from `Ticket`.

**Test.** `TicketRulesTest.aCallOffsDeadlineFitsTheTimeOfAnId`.
