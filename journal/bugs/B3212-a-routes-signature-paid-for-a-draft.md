# B3212: a token passed its daily limit by asking for a route's signature first

Fixed. Found by independent testing of the rules, by a model. It broke P104 and P60.

## How it showed

A token with a limit of 10.00 showed a body of 4,000.00 to `/v1/routes/sign`, and then had it signed as a draft. The payer lost 4,000.00, and nothing was counted in that asset.

## Cause

Both routes named their charge's guard after the token and the body, and a used guard skips the charge. But a route's signature counts only the second leg.

## Fix

The two kinds have guards of their own. The leg that both count is charged once, since the draft joins [the open charge](../one-gate.md#charging-a-routed-payment-once) for that asset.
Putting the amounts into one kind's name lost, because drafts that 0.5.0 had signed would have been charged again.

## Cost

While an owner's replicas are of both releases, one body that both sign counts twice.

## Test

`PaymentGateIT.aRoutesSignatureDoesNotPayForADraftOfTheSameBody`.
