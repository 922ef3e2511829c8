# B821: `up` failed if 0.2.0 had been killed with a payment unanswered (fixed)

## How it showed

`up` ended with 3 after almost three minutes: "no executor proved how an old transaction ended in time".

## Cause

That a transaction never ran is proven only when its five minutes are over. `up` waits 35 s before it imports, and then gave each answer two minutes.

## Fix

The import waits for the end of each unanswered transaction's window, and says until when.

## Tests

None, since it would wait for three minutes. It was tried on real processes, before and after.
