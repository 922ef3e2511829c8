# B578: `pay` printed a stack trace for a damaged journal

Found by the check of the promises, on real processes.

## How it showed

A blob file of the journal was cut short. `pay` ended with 3, rightly, but with a stack trace and no JSON. That broke P20.

## Cause

Blob files are read only when they are needed, and only damage that the opening met had a message.

## Fix

Every command reports damage in one sentence, with what to do, and ends with 3.

## Cost

None.

## Tests

`ExitCodeTest.damageThatIsMetLateIsToldInASentence`.
It failed without the fix.

## Attempts to break it

A tester cut blobs in both journals, on real processes. It held.
