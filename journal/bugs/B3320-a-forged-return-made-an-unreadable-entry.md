# B3320: the return of a forged payment made an entry that nobody could read

Found by a model that read the journal's leads. It takes a quorum of lying executors, which is beyond the limits, but such liars must leave the true record unharmed.

## How it showed

In a test of the rules, a return settled although its proven payment had a negative origin or a step above 31.

## Cause

A return's entries begin their reference with the payment's name, and 60 of the 140 bytes are left for that. A forged name can take 62, and `Entry` refuses so long a reference when it is read. A shorter one fits, but `Entry.returned` cannot parse it.

## Fix

In version 4 such a payment is `unproven-payment`. Checking only the length lost, since it leaves the shorter names.

## Cost

None. Version 3 keeps its rule, so that old blocks replay.

## Tests

`ReturnRulesTest.aPaymentThatNoOperationCouldHaveMadeIsUnproven`.
