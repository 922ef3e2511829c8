# B2042: one bank's refusal ended a bulk's transfers into every other bank

Fixed. Found by independent testing of the gateway, by a model. It broke P54.

## How it showed

One bank withdrew its route before a bulk's retry. The 20 transfers by another bank's route ended as `refused:no-route`.

## Cause

After any owner had declined, every transfer that needed an owner was refused.

## Fix

After a refusal, the transfers are signed again by route and payer, and only a group that is declined ends. Going by the owner alone was rejected, since its reason may be one route or one payer.

## Cost

After a refusal, an owner is asked once for each payer.

## Tests

`InterbankIT.anOwnerThatDeclinesOneRouteOfABulkEndsNoOtherTransfer` failed without the fix.
