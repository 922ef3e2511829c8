# B15: a payee's receipt could show a credit and hide the debit

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

One transaction paid 900,000 into an account and out again. A receipt with only the credit was genuine. The gateway and `PaymentFile.fetch` always gave one entry,
so even an honest receipt for a trade showed only a part of it.

## Cause

Each entry had a proof of its own, and nothing proved that there were no others.

## Fix

A transaction's entries follow each other in the account's hash chain. `granary-payment-2` holds that part of the chain with the entry before it, and hangs it from
the proven next entry or from the account's own head. Neither neighbour may be of the same transaction. [The formats](../../docs/formats.md#feeds-and-statements) have the steps.
Every way of fetching a receipt now gives the whole transaction, whichever of its entries is asked for.

An expiry names the transaction that placed the hold, so its receipt would have shown that transaction giving the account money. An expiry now has no receipt, and a statement proves it.
`granary receipt` also no longer prints a release as though it came from the payee.

## Cost

A new format. Whoever gets the file can read the account's two neighbouring entries in its proof. A fetch by sequence number reads the account's entries of that whole block,
and takes up to six reads where it took three. So the gateway counts it as a statement, and serves 6 at once where it served 48.

## Tests

`PartialReceiptTest`, whose first form failed before the fix. The `payment` rows of `verdicts.csv` have the first and last entries of an account, two transactions in a row, an expiry
and each way of leaving an entry out. Java and TypeScript are held to them. `GatewayIT` and `SettlementIT` each fetch a receipt with a credit and a debit.

## Attempts to break it

The console still hid one kind of debit, which is [B156](B156-console-hides-a-post.md). Both verifiers were read against a neighbour from another account, an account's first and last entries,
an old seal, two bodies under one id, and an expiry on either side. The hash links or the whole key exclude each, and the two agree. No new file was forged.
