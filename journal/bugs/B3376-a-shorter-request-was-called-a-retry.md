# B3376: `KeyedPayer` called a shorter request a retry

Found by independent testing of the fixes to clearing, by a model.

## How it showed

An application sent a return and a transfer between other accounts under a new key, and then the return alone under that key. It got `settled`, and not `KeyReusedException`.

## Cause

The fix of [B3219](B3219-retry-of-a-return-was-called-reused.md) compares a request with the entries of its own accounts, for keys that release 0.5 used. It did so for new keys too.

## Fix

The fingerprint of a request with a return ends in 32 fixed bits. A stored one that has them must match exactly.

## Options that lost

A key's use does not say how many operations ran. A mark in the claim's detail would meet the gateway's own use of that field.

## Cost

Such a fingerprint has 96 bits of keyed digest, not 128. Under a key that release 0.5 used, the shorter request still gets the key's outcome, and pays nothing.

## Tests

`KeyedReturnTest.aRequestThatLeavesOutAnOperationIsAnother` fails without the fix.
