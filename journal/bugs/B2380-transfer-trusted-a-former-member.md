# B2380: without `member`, TypeScript's `transfer` trusted a member that could not sign for the payer

**Fixed.** It is what [B2229](B2229-another-members-key.md) left, and was shown with the sample network's keys, by a model. It broke P48.

## How it showed

A member vouched that an old, equal payment was the outcome of a new key, and the client said `settled`. Either the member had signed that payment with a key that the payer has since replaced, or it managed the account on a ledger that 0.2 founded.

## Cause

The client learnt its member from any claim that the payer had ever signed, and on such a ledger from the account if there was no claim.

## Fix

It learns its member only from a claim that the account's present keys have signed. Until then it reads those keys for each `transfer`.

So a client without `member` still trusts any member for which those keys have signed a claim. That is usually one whose gateway holds them, and could empty the account. A payer that leaves a member must rekey, or give `member`.
Demanding `member` always would make every payment of an existing program `unknown`.

## Cost

Without `member`, a key that 0.2 paid, or that was paid before a rekey, is `unknown` until another `transfer` has settled. With `member` it keeps its answer.

## Test

Both tests in `test/payers-member.test.ts` got `settled` without the fix.
