# B14: a stranger's receipt could show a settled payment as refused

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A payee sent the payer's origin, id, operations and reference again, signed with its own key. The ledger gave that body `wrong-key`, and `verify` called its receipt
genuine. Only the outcome and the place differed from what it printed for the real payment. A payer who was shown the file might have paid again.

## Cause

`wrong-key`, `unknown-origin` and `conflict` do not use the id, but were shown like the outcomes that do. `verify` printed no origin, signer or body hash,
so a copy under a stranger's own origin, which gets `missing-signer`, looked the same too.

## Fix

The format is now `granary-receipt-2`. It lists the signers, and every refusal has a `caution` that says what it leaves open. Both are checked like any other field,
so a file without them is not genuine. `verify` and the console show the caution, the origin, the body hash and the signers, and TypeScript returns the caution.

## Cost

A new format. The copy's receipt is still genuine, because it is true, and its `outcome` is still the refusal. A program must compare the body hash with its own payment's.

## Tests

`SettlementIT`, with the case `aStrangersCopyOfASettledPaymentDoesNotPassForItsRefusal`. `FileVectorsTest` and `files.test.ts` check the same four refusals in both languages.
The case that first showed the bug failed before the fix, and passed after it.

## Attempts to break it

Java, TypeScript and the console were compared by reading, for `wrong-key`, `unknown-origin`, a conflict that was never ordered, and a copy under another origin.
Each has the caution in all three, and the caution is a checked field. Nothing was found.
