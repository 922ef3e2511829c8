# B2260: a route's owner that declined kept a whole `pain.001` pending

Fixed. It is [B2042](B2042-one-owner-declines-for-all.md) in a file, and was noted during that work, by a model.

## How it showed

A file had a payment by a route that its owner had withdrawn, and one within the bank. `pay` ended with no report, and paid neither.

## Cause

The owner's refusal ended the attempt in which all the file's payments were signed.

## Fix

After a refusal, the payments are signed again by route and debtor. Only a group that is declined stays `PDNG`, with `ED05` and the owner's reason.

Rejecting that group for good, as a bulk does, was rejected. A file does not record its routes, so a folder with an outdated one would end what its sibling can pay.
An owner that is away still gives 503, since that passes.

## Cost

After a refusal, an owner is asked once for each debtor. A declined payment stays pending until it has a route or is cancelled.

## Test

`InterbankIT.anOwnerThatDeclinesLeavesOnlyItsOwnPaymentsOfAFilePending` failed without the fix.
