# B2232: one bad signature hid an executor's false roots from `audit`

Found by a model's reading, and shown on real processes. Fixed.

An executor sent a root that it had not signed, and a false one that it had. `audit` said that it did not answer, and exited with 0.

**Cause.** Any flaw, or a timeout, discarded all that the executor had sent for those heights, and it was not asked again.

**Fix.** Each root is judged and counted as it comes. Only a timeout ends the asking.

A liar can still keep its false roots to itself. Its peers' evidence covers those that it sent them.

**Cost.** None.

**Test.** `MemberCommandsIT.aBadSignatureHidesNoFalseRootFromTheAudit`, which failed without the fix.
