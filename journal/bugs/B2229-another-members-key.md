# B2229: without `member`, TypeScript's `keyOutcome` can be shown another member's key

**Open, and fixed in part.** It is what the fix of [B2030](B2030-typescript-believed-any-receipt-for-a-key.md) left, and was noted during that work, by a model.

## How it showed

A client had been given no `member`, and had made no transfer. On real processes, with a lying `fetch`:

1. Member 3 vouched that January's rent, which member 44 had paid, was its own key `february`. The client said `settled`, with the very transaction that its caller expected.
2. Member 3 vouched for a true payment of its own under the same key. The client said `settled`, with `member: 3` and a stranger's transaction.

## Cause

Each member has keys of its own, and such a client does not know whose are meant. It took a settled outcome from any member.

## Fix

One rule now serves `transfer` and `keyOutcome`. Without `member`, the voucher must be from the member that the transaction names: in its claim, or for release 0.2.0 by its origin. That ends the first case.

## Why the second stays

Its bytes are exactly those that a customer of member 3 gets from an honest gateway. So no check can refuse the one and accept the other, unless the caller says who it is.

| Option | Why not |
|---|---|
| Demand `member` | Every program that calls `keyOutcome` after a restart, as the manual of 0.3.0 says, would get `unknown` for ever |
| Write the member into new tokens | Those in use, and the operator's, have none. It was not built |
| Ask the gateway | That is the party that lies |

## Tests

In `test/network/keys.test.ts`, the equal payment under another key has the first case, and failed without the fix. The second is expected to fail.
