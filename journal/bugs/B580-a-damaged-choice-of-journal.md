# B580: a damaged `journal.chosen` kept a sound gateway from starting

Found by a tester of the last fixes, on real processes.

## How it showed

With that file cut short, neither the gateway nor `gateway new-journal` would run. With one bit flipped, the gateway said falsely that another journal had signed.

## Cause

The file of [B575](B575-the-gateway-refuses-its-own-journal.md) had no checksum, and was read even in order to replace it.

## Fix

It has a checksum. The machine's note stands in for a damaged file. If there is none, the gateway names the file and says when to delete it. A new journal overwrites it.

## Cost

None.

## Tests

`GatewayTest.aDamagedChoiceIsMendedFromMemoryOrNamedAndStopsNoNewJournal`.
It failed without the fix, and the tester's script was run again. Nobody else has tried to break the fix.
