# B3392: a trade of two clearings was no longer all or nothing

**Fixed** before any release. Found by independent testing of the fix of [B3371](B3371-a-clearing-leg-took-the-goods.md), by a model.
A buyer and a seller each cleared one side of a trade through a house of their own, and signed under 0.5.0, whose words say "all of this, or none of it". Once version 4 was active, the buyer froze the seller's account, and kept the wheat and the price.

**Cause.** B3371's rule looked only at the kinds of operation. Its entry accepted this case because of a warning in the signer's words, which older signers never saw.

**Fix.** A creditor is passed over only if all the transaction's houses have the same keys and threshold. Then whoever governs one side also governs what the other keeps. The ledger, the gateway's check of bulks and `clearing draft` ask one method.

**The option that lost.** To pass over whenever all signers are keys of the house would also end [B3398](B3398-a-debtor-stops-a-day-that-has-a-transfer.md). But the buyer could add the seller's key to its own house after the signing, as one of two.

**Cost.** An exchange whose houses have different keys is where it was under version 3, which B3398 now covers. `clearing draft` lists its unpayable creditors under `stopped`.

**Test.** `ClearingRulesTest.aTradeThroughHousesWithDifferentKeysIsRefusedWholeIfOneCannotPay`. The cases of B3206 in that class now give their two houses the same keys.
