# B575: the gateway refused the only journal that had paid

Found by a tester of the payers' fixes, on real processes.

## How it showed

A gateway was moved as the manual says, to a machine whose gateway had started once and paid nothing. It refused the true journal, for good. So did a folder that had got a new journal elsewhere and come back.

## Cause

The fix of [B555](B555-an-earlier-journal-of-keys-comes-back.md) chose a journal when it was opened, and let the machine's note outrank a later file.

## Fix

A journal is chosen just before it first signs. The choice has a time, and the latest of the file and the notes counts.

## Cost

A gateway's first payment after each start waits for two more syncs. A choice that was made on another machine is ordered by that machine's clock.

## Tests

`GatewayTest.aJournalMayTakeThePlaceOfOneThatNeverSignedOrSignedBeforeIt`.
It failed when the note outranked the file. In the tester's script the gateway now starts in all three cases.

## Attempts to break it

A tester found [B580](B580-a-damaged-choice-of-journal.md), [B582](B582-no-journal-was-chosen.md) and [B583](B583-a-trial-at-the-same-path.md).
