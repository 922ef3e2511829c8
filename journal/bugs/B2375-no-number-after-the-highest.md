# B2375: a member that had opened its highest number was never given another

**Fixed.** Seen once by independent testing, by a model.

`open-account` with `member` takes the number after the member's highest. After a founder's last below 2^53 that was a 400, for ever. After a later member's last it was the next member's first.

The numbers now go on from the middle of the member's own. The count of its accounts picks the place, 8,192 apart, so every client can compute it from the member's book. Searching for a gap was rejected, since it takes a proof for each number tried. If the member has opened that very number by hand, the ledger refuses it as `already-exists`, until another opening changes the count.

Tests: `InterbankIT.aMemberThatHasOpenedItsHighestNumberIsGivenALowerOne`, and TypeScript's `numbering.test.ts`. Both failed with the fix taken out, the first with the 400.
