# B2008: a drafter could cancel the signer's other payment, by the draft's origin

Found by independent testing of the clients, by a model.

## How it showed

A farmer had two accounts under one key, and had signed a payment of 40,000 from the first. A counterparty drafted "pay 1 from the second", under the first's origin and that payment's id.
TypeScript signed it, and the large payment ended as `refused:conflict`. `trade sign` did the same once the draft also pretended to open the first account under the drafter's key.

## Cause

TypeScript did not check the origin at all. Java demanded a party, but counted an account that the draft says it opens, of which it has no proof. The ledger refuses such a draft, but only after the real account's key has used the id.

## Fix

The origin must be a party that is a member, or an account with a proof. In both languages the check is in the draft's constructor, so no draft exists without it. A summary's first line names the origin.
TypeScript takes the members from the epoch of the draft's newest proof, or a later charter could have made a settled draft unreadable, as in B2123.

We did not demand the very origin that `Draft.of` would choose. TypeScript's callers choose among the parties themselves, and their drafts would have been refused.

A draft that openly acts for an account can still have the id of another draft of that account. The signer is shown both the id and the account.

## Cost

None.

## Tests

`DraftVectorsTest` and `draft-vectors.test.ts` judge the eight drafts of `docs/vectors/drafts.csv`. Of the five that must be refused, Java accepted two before, and TypeScript all.
