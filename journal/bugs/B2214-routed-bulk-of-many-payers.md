# B2214: a routed bulk from thousands of payers never paid, and blocked its route

Fixed. Found by independent testing of a recorded history, by a model. It broke P18 and P54.

## How it showed

A bulk of 6,000 transfers into another bank, from payers with a key each, got 503 at every try. The owner signed 4,972 times and then said `over-quota`, also to the bank's single payments.

## Cause

An owner signs apart for each set of signers, and its allowance is earned back only as payments run. The gateway sent nothing until all were signed.

## Fix

An attempt has at most 256 sets of signers for each route. It defers the other transfers until those have run. The whole bulk is still checked first, but an owner is shown only the first lot then, so its refusal of a later payer ends only that payer's transfers.

A larger allowance was rejected, since 10,000 signatures in turn outlast any `wait`. One signature for the bodies of several payers would be faster, but changes how every transaction is signed.

## Cost

Each lot takes a block and a read of the open payers. The first is signed twice.

## Tests

`InterbankIT.aBulkOfManyPayersIsSentInLotsAsItsRoutesOwnerSigns` failed without the fix.

That test has 257 payers. The case of 6,000 was run again on real processes, on four cores: all settled at the first try, in 107 s, with 6,257 signatures and no `over-quota`.

What was left is [B2219](B2219-a-routed-file-is-not-sent-in-lots.md).
