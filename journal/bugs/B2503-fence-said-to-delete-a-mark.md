# B2503: `node fence` said to delete a restored executor's mark

**Fixed.** Found by reading the code, by a model.

Since [B2245](B2245-a-restored-executor-passed-for-upgraded.md) the manual asks for an empty mark, because a deleted one can pass for the first start after the upgrade. The command's advice had not been changed with it.

It now says what the manual says. `OperatorAdviceTest.aRestoredExecutorsMarkIsToBeEmptiedAndNotDeleted` checks that, and was seen to fail with the fix taken out.
