# B625: an idle gateway's note of "no journal" let an earlier journal of keys start

Found by a tester of the clients and connectors, on real processes.

## How it showed

A gateway started once in a standby folder, and paid nothing. Another folder moved there, with the choice that named its second journal, and its first was restored. The gateway started, and paid a key again.
Since the second fix of [B555](B555-an-earlier-journal-of-keys-comes-back.md) the retry got `key-used-elsewhere`, but the journal was still admitted.

## Cause

Making a journal noted that none was chosen, with the present time. That note outranked the true choice, and admitted any journal. So did a kill while a new journal was made.

## Fix

No choice is ever erased, and none is written while nothing has signed. A new journal becomes the chosen one's successor, as [B626](B626-an-unused-new-journal.md) describes.

## Cost

That of B626.

## Tests

`GatewayTest.aGatewayThatNeverSignedHidesNoChoiceThatIsMovedToItsPath` and `aKillWhileAJournalIsMadeAdmitsThatOneButNoEarlierOne`.
Both failed without the fix. In the tester's script the earlier journal is now refused.

## Attempts to break it

Another tester made 13 starts with old, unused and succeeding journals, and each was admitted or refused rightly.
