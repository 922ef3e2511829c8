# B2258: a begun bulk with nothing to send yet got 500

Fixed. Found by independent testing of a recorded history, by a model. The fix of [B2215](B2215-a-refused-payment-used-up-a-route.md) caused it.

A bulk had two routed transfers left. The route had room for one, so the other was deferred, and the gateway's token for the route was wrong, so the first was left. `KeyedCall` then tried to sign the claims of no transactions, and threw.

An attempt that only leaves and defers now sends nothing, and the next takes up what was deferred. Each such attempt costs a block.

Test: `PaymentKeysTest.anAttemptMayOnlyLeaveAndDefer` failed without the fix.
