# B23: a bulk was signed with keys that the gateway only remembered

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
