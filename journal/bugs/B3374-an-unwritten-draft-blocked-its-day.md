# B3374: a draft that was never written blocked its day

Found by independent testing of the fixes to clearing, by a model.

## How it showed

`--out` named a missing folder, so the day was noted and no file was made. The debtor added a hold that expired sooner. `clearing draft` then said to call the first draft off, which needs its file, or to wait nine hours. A removed file did the same.

## Cause

The command noted the draft before it knew that it could write it. The next plan chose its holds without regard to the noted one.

## Fix

`clearing draft` and `trade renew` check the file first. A new draft also ends the noted hold of each earlier draft that may still run, so the two exclude each other.

That hold may belong to no account of the corrected file, or expire before the new deadline. The message then names it, and the house can release it without any file.

## Options that lost

Writing the file before the note would leave an unnoted draft after a crash. Ending a hold of an account that the file does not name would take cover from the exchange unasked.

## Cost

Each earlier draft that has not passed its deadline costs one more read, of its ticket.

## Tests

`ClearingRivalsIT.aDraftWhoseFileIsGoneDoesNotBlockItsDay` fails without the fix.
