# B2030: a proxy could give TypeScript a false final answer for a key

Found by independent testing of the clients, by a model.

## How it showed

A proxy with no keys signed a look-alike of a payment that had settled, and passed on the ledger's true proof that this had expired. The caller paid again.
It could also answer February's rent with January's receipt, and make `keyOutcome` call an unused key `settled`.

## Cause

The client compared accounts, amount and reference. Nothing tied the transaction to the key, which the ledger knows only by a hash under the member's secret.

## Fix

With `voucher=true` the gateway signs, with its member's key, that this key ended with this body. The client takes no answer without that, and still checks the receipt and the order.

Each member has keys of its own, so the voucher must be the right member's. That is the option `member`. Without it, `transfer` accepts only what the ledger shows the payer to have signed,
from the member that its claim names, and the client then keeps to that member. A payment of 0.2.0 has no claim, and is taken from its account's manager.

At first we took any outcome from that manager. Independent testing of the fix, by a model, then had a bank's customer cancel a key of the same name at the bank, and pass that off for a member that pays through its own gateway.

| Option | Why not |
|---|---|
| A hash of the key in the memo | Keys that are already used have none. Other members could test guesses, and a stranger can copy it |
| Give the client the member's secret | A token for one account could then read all of the member's key logs |
| A voucher with every answer | Each is a signature of its own, which an HSM cannot make at the rate of payments |
| Demand `member` | Every program that calls `keyOutcome` would have stopped working |

[B2229](B2229-another-members-key.md) is what this left.

## Cost

One signature by the member's key, and one check, for each keyed answer to TypeScript. It was not measured. A new client refuses to pay through an older gateway, which does not know the parameter.

## Tests

In `test/network/keys.test.ts`, the look-alike and the equal payment under another key. Both failed before.
