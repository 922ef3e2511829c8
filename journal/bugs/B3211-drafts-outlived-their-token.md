# B3211: an expired and revoked token spent two days' limits at once

Fixed. The journal had suspected it, and independent testing by a model showed it on real processes. It went against the meaning of P61 and P104.

## How it showed

A token with a daily limit of 100.00 had a draft signed on each side of midnight, both dated after its own expiry. After its revocation they moved 199.00 within a second.

## Cause

Nothing compared the time for which a signature can run with the token's life, or with the day that was charged.

## Fix

[The gate](../one-gate.md#how-long-a-signature-lasts) bounds every signature, and that page has the options that lost.

- The claim of a transfer, an operation, a bulk or a file ends with the token.
- A draft or a routed payment that could run after the expiry is refused.
- A token with daily limits signs a draft only on the day on which it closes.
- No limited token signs a draft that closes over ten hours ahead, which bounds what can run after a revocation.

`POST /v1/drafts` shortens a draft without a deadline so that the caller's own token can sign it.

## Cost

A token with daily limits must wait until midnight to sign a draft whose deadline lies after it. A route's token ends five minutes early. Only an unlimited token signs a draft for a later day.
Drafts that 0.5.0 has signed stay valid.

## Tests

`PaymentGateIT.noSignatureOutlivesItsToken` and `aDraftCannotBeKeptForAnotherDayOrForAfterARevocation`. No test looks at the claim of a file's payment, which passes through the same method.
The tester's script demands that the drafts are signed, so it now ends with 2 at the first refusal.
