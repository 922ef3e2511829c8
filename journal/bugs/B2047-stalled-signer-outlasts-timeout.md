# B2047: a stalled signer held keyed calls past their timeouts, and they then paid

Fixed. Suspected from reading, and shown on real processes by independent testing, by a model. It broke P20.

## How it showed

A signer blocked for 25 s. Three calls with 5 s each returned after that, and all paid.

## Cause

The wait for a signature had no deadline, and nothing looked at the time before sending.

## Fix

Claims, and all that `KeyedPayer` signs, are signed on another thread, which the call awaits until its deadline. No keyed call sends anything after that.

## Cost

A virtual thread for each call of `KeyedPayer`. It was not measured.

## Tests

`PaymentKeysTest.aCallEndsByItsDeadlineThoughASignerStalls` failed without the fix.
