# B870: late receipts made more work, and so more late receipts

Fixed. Found by the benchmark at full size: 40,000 transfers a second were offered, and 17,700 to 35,000 saved. No answer was wrong.

## Cause

Five defences against liars each took overload for an attack, and answered it with more messages. [The journal](../no-cliff.md) lists them, with the fixes and what each gave.

## Tests

`NoCliffTest`, `FailOverTest.aStallOfTheLedgerCausesNoCopy`, and the two tests of a late ledger in `WayBackTest`.
