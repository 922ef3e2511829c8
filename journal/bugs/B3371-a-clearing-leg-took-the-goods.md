# B3371: under version 4, a buyer got the goods and kept the price

**Fixed** before any release. Found by independent testing of the fix of [B3206](B3206-a-debtor-stopped-a-clearing.md), by a model. A trade had a transfer of wheat, and a clearing through the buyer's own account for the price. The buyer froze the seller's account, submitted, and kept both. A draft that was signed under version 3 did the same after the activation.

**Cause.** The house got an unpayable creditor's position whatever else the transaction did, so a trade was no longer all or nothing.

**Fix.** It does so only in a transaction that has nothing but clearings, which is all that `clearing draft` writes. Any other is refused whole, as in version 3. The ledger and the gateway's check of bulks ask one method, and a signer's words give the condition.

**What is left.** Two parties can still write a trade as two clearings, each through its own house. That became [B3392](B3392-two-clearings-took-the-wheat.md).

**Test.** `ClearingRulesTest.aTradeWithOtherOperationsIsRefusedWholeIfItsClearingCannotPay`. The case beside it that a later step is blamed rightly used a transfer as that step, and now uses a second clearing. A second reader found that weaker, since that step names an account itself, so it also has one that does not.
