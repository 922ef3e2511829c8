# B2257: a slow HSM kept a bulk long past its `wait`

Fixed. Found by independent testing of a recorded history, by a model. It broke P20, and is of [B2047](B2047-stalled-signer-outlasts-timeout.md)'s kind.

With an HSM that took 2 s for a signature, a bulk of 4,000 with `wait=10` was not answered until all of it had been signed. Only the claims' signatures had a deadline.

The payers' signers of transfers, bulks, files and operations, and the member's for notes and claims, now carry the call's deadline. None begins a signature after it, or waits for one beyond it. Signing a whole attempt on another thread was rejected, since it uses its request's state. Each signature costs a virtual thread, which was not measured.

A bulk is still signed whole, so one that its HSM cannot sign within 120 s must be split.

Test: `PaymentKeysTest.nothingMoreIsSignedOnceTheTimeIsUp` counted 16 signatures without the fix, where one is right. It covers notes, and only the tester's script covers a bulk.
