# B3201: a draft acted on another hold than its signer was shown

Found by independent testing of the ledger's rules, by a model.

## How it showed

A borrower wrote a draft with a deadline under the id that had placed its lien. Step 0 placed a hold of 1.00, and step 1 released `ORIGIN.ID.0`. The lender was told of 1.00 and signed. The second body of the series ran, and released the lien of 100,000.00. A seller took an escrow in the same way.

## Cause

A hold is named after the body that places it, and each body of a series has another id. The rule against naming one's own hold was in `Draft.until`, which only an honest drafter calls. TypeScript's copy also missed a clearing's positions.

## Fix

The constructor of `Draft`, which every file passes, refuses a body with a ticket that names a hold under its origin and any id of its series. Java and TypeScript each have the rule once, in `NamedHolds` and `named-holds.ts`.

## Options that lost

The ledger could refuse such bodies. That would need a new version, and would not protect a ledger that has yet to activate it.

## Cost

None for an honest draft. A ledger still runs such a draft if a signer with release 0.5 has signed it, so upgrade whoever signs.

## Tests

`SignersWordsTest` writes 1,500 hostile drafts with every operation and with old proofs. It runs each body on the real ledger, after the drafter has placed large holds under the earlier ids, and compares the ledger's entries with the words. It fails without the rule. `hostile-drafts.test.ts` requires the same refusals and words of TypeScript for 300 of them.
