# B3217: an issuer was not told that its signature was its consent

Found by independent testing of the ledger's rules, by a model.

## How it showed

A draft was made while an asset was open. The issuer restricted the asset, and then signed the draft as a payer. Its key also governed the issuer, so another member's account opened, and the words had not said so.

## Cause

The words spoke of consent only if the draft's proof showed a restriction, which can change.

## Fix

Whenever a draft opens another member's account in an asset with the power of consent, the words say that a signature by the issuer's keys is its consent. The other facts that can change after a proof got the same treatment:

- A rekey says that the member's signature allows it even if the account is frozen.
- An opening of a number that a later member could get says so.
- A key that signs for no party by the proofs is warned that it may be unable to call the draft off.
- TypeScript takes members and account numbers from the proofs' epoch, as Java does, and dates the keys only by proofs that the draft uses.

## Options that lost

Making the issuer a party would change the tickets of drafts that exist, and would ask for a signature that an open asset does not need.

## Cost

The words are longer.

## Tests

`SignersWordsTest` fails without the sentence about consent, and without that about a freeze.
