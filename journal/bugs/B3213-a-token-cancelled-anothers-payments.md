# B3213: a token for one account cancelled and read another's payments

Fixed. Found by independent testing of the rules, by a model. It broke P60, and is [B2266](B2266-a-token-cancelled-an-unknown-debtors-payment.md) by another route.

## How it showed

Each transaction of a bulk paid from A and then from B. A token for A cancelled the bulk, and read B's payee and amount in a single such transaction.

## Cause

A bulk's opening listed only its transactions' origins, and a look-up checked only the origin.

## Fix

`Signatories` says for whom a transaction is signed, and which rights it needs. The gate uses that one answer to sign, to show and to cancel.

- An opening lists every account that signs. If they are too many, or the bulk does more than pay, it has the needed rights instead. They are written as one negative account, which a replica of 0.5.0 grants to no limited token.
- Cancelling takes the rights that the bulk needs. So a token that only issues can now cancel its own bulk, and one that only pays cannot.
- A hold leaves the register after it has ended, so a transaction that ends one for another account than its origin lists its signers in its claim.

A routed payment is still shown to its payer's token. Guards for the rights lost, because a replica of 0.5.0 would have ignored them.

## Cost

A token for certain accounts that looks up a bulk with over 11 signers, some of them joint, has each transaction fetched. A bulk that 0.5.0 opened still lists only its origins, so until it is finished their tokens can cancel it.

## Test

`PaymentGateIT.aTokenSeesAndCancelsOnlyWhatIsSignedForItsOwnAccountsAndWithinItsRights`.
