# B582: an earlier journal of keys was accepted while the present one had signed nothing new

Found by a tester of the last fixes, on real processes.

## How it showed

A second journal paid a key. Then a third was made, or the second was moved to another folder, and signed nothing. The first was restored, and paid the key again. That broke P50.

## Cause

Since [B575](B575-the-gateway-refuses-its-own-journal.md) a journal was chosen only when it signed, and a new journal erased the earlier choice.

## Fix

A journal is also chosen when it is opened, if it has signed anywhere or replaces one that was chosen.

## Cost

Two more syncs at a start.

## Tests

`GatewayTest.anEarlierJournalIsRefusedThoughThePresentOneHasNotSignedHere`.
It failed without the fix, and the tester's script was run again. Nobody else has tried to break the fix.
