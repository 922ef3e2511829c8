# B2470: a retry with an option spelt otherwise ended with 1 for an account that it had opened

**Fixed.** Found by reading the code, by a model, and then shown on real processes.

`account open --id X` settled. The same command with `--threshold 1` added gave `refused:conflict` and exit code 1, which invites a second account under a new id.

**Cause.** Since B2037 a conflict was final if this folder's first request under the id had other options and other operations. But a try chooses part of its operations:
a free account's number and its key, the end of a relative expiry, a hold's remainder, a payment's route. So one wish can give both differences.

**Fix.** The first transaction is known to be another only if both are payments, and differ in payer, payee or amount.

**Cost.** Any other operation under an id that has settled ends with 3, as it does from another folder.

**Test.** `SettlementIT.aRetryThatIsSpeltOtherwiseAndMeetsItsFirstTryIsNoRefusal`, which failed without the fix. The cases of holds and routes were only read.
