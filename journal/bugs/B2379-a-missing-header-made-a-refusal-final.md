# B2379: a missing header made the refusal of a route's owner final

**Fixed.** Found by a model, while it tested [B2378](B2378-a-rekey-ended-a-routed-transfer.md) through a proxy.

## How it showed

A proxy dropped `Retry-After` from an owner's passing refusal. The payer's gateway ended a begun bulk's transfers as `refused:no-route`, though the route could carry them.

## Cause

The payer took every 422 without that header for final. Owners on earlier releases never send it.

## Fix

An owner puts `"lasting": true` in the body of a refusal that may be taken for final. Any other refusal ends nothing.
Recognising an earlier release's words was rejected. It says the same of a withdrawn route as of one that a replica lacks.

## Cost

If an owner on an earlier release declines a begun bulk, that stays open until the owner signs or the bulk is cancelled. A payer on an earlier release ignores the field.

## Test

The proxy in `InterbankIT.aPayersRekeyWhileTheOwnerIsAskedEndsNoTransfer` now drops all headers. The test failed without the fix.
