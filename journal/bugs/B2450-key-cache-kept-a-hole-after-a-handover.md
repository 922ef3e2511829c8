# B2450: a key cache kept a hole after a handover, and a key paid twice

**Fixed.** Found twice on real processes by independent testing, by models. It broke P50.

## How it showed

A running gateway had read uses of keys under a seal that a handover then ruled out. In one case a forced recovery gave up the blocks. In the other, retired executors' keys had forged one use.
A replica then paid a key, whose use took an index that the gateway had passed. After the id window, the gateway paid the same request again. A restart did not cure it.

## Cause

Each page was proven under its own seal, but nothing tied it to the pages before. The cache was compared with the ledger only when it was opened, and only by its last use (B2031).

## Fix

The cache stores the Merkle frontier of exactly the uses that it holds, in the same write as their rows. It takes only a page that continues that frontier, so every page, even an empty one, proves the whole cache.
Any other page has the cache read anew. So does a log that is shorter than the cache, which is looked for after any read that goes unanswered. A view is withheld once a handover rules out its seal.
All four logs and `KeyedPayer` share this code.

Emptying the cache in each epoch was rejected: every charter would stop every payer for a whole reading, and other causes of a hole would remain.

## Cost

Pages are hashed a second time, and written in order by one thread. That halves the rate at which an empty cache fills: 415,000 to 460,000 keys a second, against 728,000 to 1,099,000, where the target is 500,000.
Those are four runs each of 2 million keys from memory, on six cores of a busy machine. Concurrent writes would need a second stored frontier, for rows that a crash leaves beyond the first.

An earlier cache has no frontier, and is read anew once. A log that has become shorter than the cache is noticed only after a read's timeout of 30 s.

A claim that a payer signed *while* it believed a forged log cannot be recalled.

## Tests

In `PaymentKeysTest`, `aRunningPayerForgetsWhatAHandoverRulesOutAndMissesNothingAfterIt` and `aCacheWhoseLastUseIsTrueHidesNoEarlierKey` failed without the fix. Both cases now pass on real processes.
