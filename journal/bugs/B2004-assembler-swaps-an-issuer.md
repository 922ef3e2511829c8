# B2004: the ceremony's assembler could take a member's deposit

Found by independent testing of who may do what, by a model.

## How it showed

A mill listed a million of `EUR@0`, meaning the bank. The assembler took a name that sorts first, founded its own `EUR`, and listed the bank's million as its own. Each was told that its part was exactly as described, and signed.

## Cause

A list of accounts could give an issuer by number, and before genesis it is the assembler who decides what a number means.

## Fix

In the ceremony a member is given only by its name, and a name means only one member. `init`, `assemble`, `inspect` and `sign` all refuse an issuer's number, a name of digits, and two names that differ only in case.
The signers check this themselves, since the assembler need not run our program. `account import` still takes numbers, which are fixed by then.

We did not make signers check the members' order. Nothing that a member describes depends on it any more.
The checks are not in the reader of genesis, so a ledger that was founded with such names or lists still opens, and can be joined.

## Cost

A ceremony that is under way with such a description must begin again.

## Tests

`CeremonyTest.anIssuersNumberIsRefusedAtEachStep…` and `noFounderHasANameThatCouldMeanAnother`. Both failed before.
