# B2228: `netting draft --without` ignored a member that is not in the scheme

A lead from independent testing of the clients, by a model.

## How it showed

`--without 99` was accepted. After a slip of the finger, the draft so had the very bank that was to be left out.

## Cause

`Netting.of` only compared the numbers with those of the claims.

## Fix

It refuses a member that has no settlement account in the scheme.

## Test

`NettingTest.leavingOutAMemberThatIsNotInTheSchemeIsAMistake` failed without the fix.
