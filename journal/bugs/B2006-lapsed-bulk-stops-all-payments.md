# B2006: a bulk whose `not_after` passed stopped all of a gateway's payments

Fixed. Found by independent testing of who may do what, by a model. It broke P63 and P96.

## How it showed

Another token's transfer took 116 s, and the bulk got 202 with none of its rest `expired`.

## Cause

A deadline is a claim that grows too old. Such transactions stayed in the send window, so not even the notes that expire them could leave.

## Fix

It is that of [B2005](B2005-send-token-stops-all-payments.md).

## Cost

None.

## Tests

`GatewayKeysIT.claimsThatCannotRunNowKeepNoOtherPaymentWaiting` failed without the fix.
