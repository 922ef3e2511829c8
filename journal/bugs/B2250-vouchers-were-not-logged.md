# B2250: a voucher was signed with no line in the access log

Fixed. Found by reading, by a model, and then shown by the test below. It broke P62.

With `voucher=true`, a look-up had the member's key sign a key's outcome, even while the log could not be written. The fix of [B2030](B2030-typescript-believed-any-receipt-for-a-key.md) had added that signature, and only transactions were logged.

A voucher now has a synced line, with no `transactions`, before it is shown. Exempting it because it moves no money was rejected, since it is the member's signed word.

It costs one more line and sync for each payment of the TypeScript client. A token that only reads can now add to that log, within its share of the disk.

Test: `GatewayTokensIT.nothingIsSignedThatCannotBeLogged` failed without the fix.
