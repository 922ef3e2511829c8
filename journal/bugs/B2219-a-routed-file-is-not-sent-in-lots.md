# B2219: a routed `pain.001` of very many payers was not sent in lots

Fixed. It is what the fix of [B2214](B2214-routed-bulk-of-many-payers.md) left, and was noted during that work, by a model.

## How it showed

A file had 257 payers with a key each. None had paid when the route's owner was asked for the last signature.

B2214's bulk used up the owner's allowance in that way after 4,972 signatures, and blocked its route. A file of that size has not been run.

## Cause

`FilePayer` had all open payments signed before it sent any. An owner signs apart for each set of signers, and its allowance is earned back only as payments run.

## Fix

The rule for a lot has moved to `PaymentRouter`, and files share it with bulks. `PaymentPlan` defers all but 256 sets of signers for each route to its next attempt.
A payment that waits for room in its route was deferred already, so it needed no change.

## Cost

Each lot takes a block, and a read of the accounts of the payments that are still open.

## Test

`InterbankIT.aPaymentInitiationOfManyPayersIsSentInLotsToo` failed without the fix. It does not reach `over-quota`.
