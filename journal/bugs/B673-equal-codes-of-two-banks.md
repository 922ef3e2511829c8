# B673: a number at another bank was paid to a stranger in the ledger

Found by a tester of earlier fixes, on real processes.

## How it showed

A file's agents were a British and an Australian bank, both with the clearing number 082001. Another's both had the filler `NOTAVAIL` for a BIC, and different names.
Each was paid to the ledger's account with the creditor's number, where it had got `AC03` before.

## Cause

The fix of [B651](B651-another-name-for-a-bank.md) ignored a bank's name beside any code. But a clearing number is read without its system, and only `NOTPROVIDED`
counts as a filler, so the name was all that told these banks apart.

## Fix

That fix is undone, and `Pain001` compares agents exactly as it did before. A longer list of fillers would have left out somebody's.

## Cost

B651 is open again. Agents with equal codes and differently spelled names get `AC03`, unless the number has the scheme `GRANARY`.
Such a file that was decided by a build with B651's fix gets `DU01` if it is sent again, and is not paid twice.

## Tests

Both cases of `Pain001Test.aBankWithAnEqualCodeAndAnotherNameIsAnotherBank` failed before the fix.

## Attempts to break it

By its author only. The tester's script was run again on real processes, and all three files got `AC03`.
Reading it showed [B681](B681-one-number-in-two-clearing-systems.md), which is older.
