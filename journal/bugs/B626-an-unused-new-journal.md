# B626: the only journal of keys that had paid was refused after an unused new one

Found by a tester of the clients and connectors, on real processes.

## How it showed

A journal was away, and `gateway new-journal` made another, which never signed. The first came back, and was refused with "another journal has signed here". Nothing was paid twice.

## Cause

The fix of [B582](B582-no-journal-was-chosen.md) chose a new journal at once, so as to keep out those before the one that it replaced. That kept out the replaced one too.

## Fix

The choice keeps the journal that last signed, and names the new one as its successor. Either may start. The successor is chosen when it first signs, and is dropped if the other starts before that.
After a kill while the successor is made, any journal that has signed nothing may become it.

## Cost

`journal.chosen` has 32 bytes, where it had 24. An older one counts as damaged, but lies beside a journal whose format is refused anyway.
A journal that comes back recovers in full, since another was opened in its place. Only that protects what its successor may have paid in another folder.

## Tests

`GatewayTest.theLastJournalThatSignedMayComeBackAndThenShutsOutItsUnusedSuccessor`. The tests of B582 are unchanged.
It failed without the fix. In the tester's script the gateway now starts, and the retry gets the first outcome.

## Attempts to break it

Another tester made 13 starts with old, unused and succeeding journals, and each was admitted or refused rightly.
