# B2203: `KeyedPayer` called an unpaid key paid

First noted by reading, and shown on real processes by independent testing, by a model.

## How it showed

Two keys that were cut inside different characters both got the first one's payment.

## Cause

UTF-8 encodes half a surrogate pair as `?`.

## Fix

`PaymentSecret` refuses such a name, for paying, finding and cancelling alike. Giving it a payment key of its own was rejected, since a key that was paid before would be paid again.

## Cost

Such a key throws. What it paid earlier is found with `?` in that place.

## Tests

`PaymentSecretTest.aNameThatUtf8CannotTellFromAnotherIsRefused`.
