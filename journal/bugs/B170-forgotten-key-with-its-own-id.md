# B170: a forgotten key whose caller chose the id can pay again under another id

**Open.**

## How it showed

By argument, and then in a test of the journal. A request with an `id` of its own is paid, and the journal goes back to a copy from before it. The same key then comes
with another `id`, or with none. That request is signed and paid, where it would have been rejected as a reuse of the key. A retry with the same `id` pays once.

## Cause

The ledger knows a key only by the fingerprint in an id that the gateway made. The caller's id, reference and memo leave no room for one.

## Fix

None is possible while the caller may choose the whole transaction: the journal and the ledger are exactly as if it had been paid under any other key.

## Cost

None.

## Tests

`JournalRecoveryTest.aForgottenKeyWhoseCallerChoseTheIdPaysOnce` is expected to fail.
