# B3300: a clearing's words hid that a lien ended

Found by a lead from independent testing of the ledger's rules, by a model.

## How it showed

A lien has one account as payee, poster and releaser, so a borrower could draft a clearing with its lender as the house. The lender read that the borrower pays 25.00 with a hold. Nothing said that this ended a lien of 100,000.00, and the totals left out every position's account.

## Cause

A draft had no proofs of a clearing's holds, because none of their accounts signs.

## Fix

A draft proves each hold that it clears. The words give each hold's amount, and the totals say what each position pays, gets and gets back, and what the house gives up. Nobody can sign a clearing that lacks such a proof.

A file of release 0.5 lacks them. It can still be shown, submitted, looked up and called off. The gateway, and `trade show` and `trade sign` in a member's folder, fetch the proofs, and can then sign.

## Options that lost

A warning alone would let a hostile drafter leave the proofs out. A compact proof of all the holds would need a new format in both clients.

## Cost

On twelve nodes and four cores, the draft of 992 holds had 1.5 MB. The gateway made it in 1.6 s and signed it in 0.14 s, in one run. By calculation it has about 4 MB in a network of full size, so the gateway takes drafts of 6 MiB. Release 0.5 cannot read a draft with over 256 proofs. A clearing of a hold that does not exist is now refused when it is drafted.

## Tests

`SignersWordsTest` fails without the amounts.
