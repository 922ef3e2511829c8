# B3355: at a recovery, TypeScript called an honest gateway a liar

**Fixed.** Found by an independent record of clients' requests on 7/7/7, by a model. Nothing was paid wrongly.

**Cause.** A recovery's opening block has a stand-in for its finalization, which counts only with a reader that has the handover. `/v1/tip` served it until the new epoch's first block, and a client that knew only the old epoch found no signatures in it.

**Fix.** The Java client keeps no such tip, so the gateway waits for one that orderers have signed.

**Test.** `TipAfterARecoveryTest`.
