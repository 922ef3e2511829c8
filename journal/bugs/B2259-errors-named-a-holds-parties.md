# B2259: errors told a limited token the parties of another's hold

Fixed. Found by reading during independent testing, by a model, and then shown by the test below. It broke P60.

A token for one account tried to release, post or draft with a hold of which it was no party. Each refusal named that hold's releaser, poster or payer, since the operations were read before the token was checked.

The source of proofs for every request now refuses such a hold as soon as it is read, in the words that `GET` uses. Rewording each error was rejected, since there are many. It costs nothing.

Such a token can still learn which asset an account holds. It may pay anybody, so a payment would show that too.

Test: `GatewayTokensIT.aHoldIsPostedOrReleasedOnlyByATokenForThatRoleAndWithinItsCeiling` failed without the fix.
