# B2371: a route's owner that was away held up a file's payments within the bank

**Fixed.** [B2260](B2260-an-owners-refusal-held-up-a-whole-file.md) left it, and it was noted during that work, by a model.

A `pain.001` had one routed payment and one within the bank. While the route's gateway was down, neither was paid, since one attempt signed them all.

Payments that need no owner are now a lot of their own, and run first. The answer is still 503 until the rest is paid. Asking the owner first and catching its failure was rejected, since one that hangs takes the request's whole wait.

A file with both kinds takes one more block. A bulk is unchanged, since it is checked whole before any of it is sent (P54). A CSV run also still stops at an absent owner, and so do a file's payments by other routes.

Test: `InterbankIT.anOwnerThatIsAwayHoldsUpNoPaymentWithinTheBank` failed without the fix.
