# B2229: without `member`, TypeScript's `keyOutcome` could be shown another member's key

**Fixed.** It is what the fix of [B2030](B2030-typescript-believed-any-receipt-for-a-key.md) left, and was noted during that work, by a model.

## How it showed

A client had been given no `member`, and had made no transfer. On real processes, with a lying `fetch`, member 3 vouched that a true payment was its own key of the same name. The client said `settled`.

## Cause

Each member has keys of its own, and such a client does not know whose are meant. The bytes are exactly those that a customer of member 3 gets from an honest gateway, so no check can tell the two apart.

## Fix

An outcome counts only from the member that the caller gave, or that the caller's own payer named in the claim which it signed. `keyOutcome` has no payer, so it is `unknown` until the client knows its member. The cause says that the key may have paid. It does not repeat the gateway's word, and never has the status 404 of an unused key.

`transfer` had a similar gap. For a payment with no claim it believed the account's manager, since release 0.2 wrote no claims. It now does so only on a ledger that 0.2 founded, so that those keys keep their answers.

| Option | Why not |
|---|---|
| Demand `member` in the constructor, or throw | It breaks programs that only pay, or that ask after a `transfer`. An exception is easily read as "not paid", while `unknown` leads to a repeat of `transfer`, which answers |
| Write the member into new tokens | Those in use have none, and an older sibling would refuse the new form |
| Ask the gateway | That is the party that lies |

## Cost

A program that calls `keyOutcome` before any `transfer` needs the option `member`.

Without that option, `transfer` still trusted the account's manager on a ledger of 0.2, and a member that once had the payer's key. That is [B2380](B2380-transfer-trusted-a-former-member.md).

## Test

"another member's own payment is not taken for a key's", in `test/network/keys.test.ts`, was the expected failure.
