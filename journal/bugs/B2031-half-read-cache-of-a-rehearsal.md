# B2031: a rehearsal's half-read key cache made an unpaid bulk look settled

Fixed. Suspected from reading, and shown on real processes by independent testing, by a model. It broke P50 and P52.

## How it showed

A gateway was stopped after reading one page of keys from a copy of the ledger. On the real ledger it answered `settled: 20`, and paid nothing.

## Cause

A cache was compared with the ledger at its cursor, but pages are stored before the cursor moves. A cache that was longer than the log was never compared at all, and its payer waited for ever.

## Fix

The cache records its reach, the last use that it may hold, before it stores a page. No view is given until the log has shown that use at that index. If no executor shows it within 3 s, the log's present size decides. A cache with no reach is read anew.

Ignoring rows beyond the cursor was rejected, since they stay when the cursor passes them. Storing pages in order with the cursor would have ended their concurrent writes.

## Cost

One small write for each page. A cache from before this fix is read anew, once.

## Tests

In `PaymentKeysTest`, `aCacheThatHadReadOnlyPartOfAnotherCopyInventsNoKey` and `aCacheThatIsLongerThanTheLogIsReadAnew` failed without the fix.
