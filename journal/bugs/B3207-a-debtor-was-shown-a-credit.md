# B3207: a member that paid 3,125.00 was shown "+1,875.00"

Found by independent testing that followed the guides, by a model. The books were right.

## How it showed

The console, `feed` and `statement` showed what came back of the debtor's hold as its net position. A hold that was used up, and a lien that was collected, had no amount at all. The console showed a dropped payee's receipt in the same way.

## Cause

Each view printed an entry's `amount`, which is the change in what can be spent. A `clearing` and a `post` pay out of the held amount.

## Fix

The commands and the console each have one function for an entry's size, which adds the change in what is held for those two kinds. Every view uses it. A position that only gives a hold back shows 0. `feed` has a column for what is held, so that its balances can be followed.

A further column for the change in what is held lost, since the reader would still have to add two numbers to learn the sign.

## Cost

The text of `feed` has one more column. JSON, CSV, SQL and `camt.053` are unchanged.

## Tests

`ClearingDaysIT.everybodyIsToldWhatMovedAndUnderWhichId`, and "shows a debtor what it paid in a clearing, in every view" in the console's tests.
With only the commands' `sizeOf` put back to the entry's `amount`, the first failed at its assertion on the statement's rows. With only the console's put back, the second failed where it looks for −3,125 on the member's page.
