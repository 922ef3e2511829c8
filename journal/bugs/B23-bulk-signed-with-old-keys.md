# B23: a bulk was signed with keys that the gateway only remembered

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

After a payer's keys were changed, a bulk with more than 256 payers was signed with its old ones. Its transfers were refused as `wrong-key`, for good under that idempotency key.

## Cause

The gateway read only 256 payers anew for each request, and took the rest from its cache.

## Fix

`PayerReader` reads every payer for each request, by ranges where that is cheaper. The cache keeps only assets, which never change. A rekey between that
read and the transaction's turn is still refused by the ledger, as it must be.

## Cost

Bulks of many scattered payers are slower. This undoes the gain in [a million different payers](../gateway.md#a-million-different-payers), where reading each request's own payers gave
4,569 transfers a second against 15,730 or more. That was not measured again. A bulk whose reads outlast its `wait` gets 503, and its retry reads them all again.

## Tests

`GatewayIT.aLargeBulkIsSignedOnlyWithItsPayersPresentKeys`, whose earlier form asserted the refusal.

## Attempts to break it

Nothing was found by reading. The cost was measured once, with `scripts/gateway-load`: 60,000 transfers from as many payers among 200,000 accounts, in bulks of 2,000 from three callers.
It gave 4,988 a second before the fix and 2,461 after, and a request took 0.66 s and 1.87 s at the median. The machine was overloaded, and more so in the second run.
The slowest request took under 6 s in both, where `wait` is 30 s by default and up to 120 s.
