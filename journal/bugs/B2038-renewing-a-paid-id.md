# B2038: `trade renew` renewed a draft whose id had paid

Found by independent testing of the clients, by a model.

## How it showed

A draft was refused as `wrong-key`, and the payment was repeated under its id with the new key. `renew` then made a new draft, and the payee got 1,400 for 700.

## Cause

`renew` asked about the draft's body, and excepted only a conflict.

## Fix

It asks about the id, with a body hash that no body has. Once the window has closed, that gives an expiry, or the receipt of whatever used the id. It renews only if that moved nothing, and ends with 1 if it settled.

Declining every refusal that does not use the id was rejected: a draft that a rekey has spoilt is what `renew` is for.

## Cost

None.

## Tests

`SettlementIT.aDraftWithAWrongKeyIsRenewedOnlyIfItsIdHasNotPaid`.
