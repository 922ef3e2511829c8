# B3223: a late clearing's id was never printed

Found by independent testing that followed the guides, by a model.

## How it showed

A draft with a deadline was submitted after five minutes, and so ran under a later id of its series. No command's text named that id. With the draft's own, `receipt` said that no such transaction had touched the creditor.

## Cause

The words for an outcome gave the height and the position. Only the JSON had the id.

## Fix

Every report of a draft with a deadline, or of a clearing, ends with the id under which it ran, also from an unsigned copy and after a refusal. `receipt` adds to its denial that a draft may have run under a later id, and which command prints it.

Letting `receipt` search the whole series lost. It would read ten hours of a statement for every id that is not found, and could not say "none" until then.

## Cost

None.

## Tests

`ClearingDaysIT.everybodyIsToldWhatMovedAndUnderWhichId`. With only the line that names the id taken out, it failed at its assertion on that line. No test reads the sentence that `receipt` adds.
