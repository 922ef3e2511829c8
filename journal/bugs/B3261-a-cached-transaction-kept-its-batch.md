# B3261: looking up old payment keys ended a gateway

**Fixed.** Found by independent testing at the limits, by a model. A token that only reads asked for a few thousand keys that had been paid on a busy ledger, and the gateway ran out of memory.

**Cause.** A transaction that is parsed from a batch keeps the whole batch, of up to 512 KiB. `Receipts` kept 4,096 such objects, so a cache that was meant to take 56 MB could hold 2 GiB. Counting was wrong for a second reason: a clearing has 50 kB, and is several times that once parsed.

**Fix.** `TransactionCache` keeps each transaction's own bytes, up to 16 MiB, and parses them when they are asked for. So it cannot keep anything else alive, whoever fills it. `TransactionArchive.fetch` copies out the transactions that one request wants.
Copying in the archive alone, as the report suggested, would have left the count, and the next caller's mistake.

**Cost.** A hit parses and hashes one transaction again. The cache now holds about 20,000 plain transfers, where it held 4,096.

**Test.** `TransactionCacheTest`. With a cache of 4,096 parsed transactions the batch stays reachable, and none gives way.
