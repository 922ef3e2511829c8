# B2219: a routed `pain.001` of very many payers is not sent in lots

**Open.** It is what the fix of [B2214](B2214-routed-bulk-of-many-payers.md) left, and was noted during that work, by a model.

## How it showed

A file had 257 payers with a key each. None had paid when the route's owner was asked for the last signature.

B2214's bulk used up the owner's allowance in that way after 4,972 signatures, and blocked its route. A file of that size has not been run.

## Cause

`FilePayer` has all open payments signed before it sends any. An owner signs apart for each set of signers, and its allowance is earned back only as payments run.

## What is left to try

No fix has been tried. `PaymentPlan` could defer all but 256 sets of signers for each route to a later attempt, as a bulk does. A payment that depends on a deferred one must then wait too.

## Test

`InterbankIT.aPaymentInitiationOfManyPayersIsSentInLotsToo` is expected to fail. It shows that there are no lots, and does not reach `over-quota`.
