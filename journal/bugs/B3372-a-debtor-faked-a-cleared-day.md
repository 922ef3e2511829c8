# B3372: a debtor made an unpaid day look cleared

Found by independent testing of the fixes to clearing, by a model.

## How it showed

A day's draft lapsed. Its largest debtor cleared 0.01 through an account of its own, under the draft's id, in the block in which its hold expired. Every later `clearing draft` of that day said that it had been cleared, and the seller had 0.00.

## Cause

The fix of [B3203](B3203-a-day-was-cleared-twice.md) took any clearing entry under the draft's id for the day's. Anybody can copy an id.

## Fix

A day's note has the house of its hold. An entry counts only if it names that house and ends a hold, which takes the house's signature. That goes for a match by reference too.

`UnpaidCreditors` made the same mistake. It took what one house paid to another, in one transaction, for a position that the second had kept. It now requires that the entry came from that house's own operation.

## Options that lost

Noting the origin is not enough, since a debtor is the origin of a trade that begins with its transfer. The hashes of up to 128 bodies do not fit in a note.

## Cost

The note's layout changed before its first release. Its deadline now takes 4 bytes, so that the house fits.

## Tests

`ClearingRivalsIT`: `aDebtorsOwnClearingUnderTheDraftsIdIsNotTheDays` and `aHouseThatAnotherHousePaysHasKeptNothing`. Both fail without the fix.
