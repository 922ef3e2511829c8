# B2098: a settled pain.001 was rejected if it was sorted anew, or had a new PmtInfId (fixed)

Found by independent testing of the back office and its connectors, by a model.

## How it showed

The same payments under the same `MsgId` got `RJCT DU01`, though all had been paid.

## Cause

The digest had the order, `PmtInfId` and `InstrId`, and a payment's key came from its position.

## Fix

A copy finds its opening by [its meaning](B2090-next-months-file-was-called-settled.md). `FileOrder` notes the first copy's order before the opening, so that any other finds each payment's key.
Keying payments by their sorted rank needs no notes, but was rejected: a look-up by `MsgId` lists statuses in the file's order, and has no file at hand.
A file that an earlier release opened has no such notes, which is [B2264](B2264-an-earlier-releases-file-was-another.md).

## Cost

A file that is not in the order of its `EndToEndId`s takes one more block, and a note for every 47 payments.

## Tests

`BankFileEnquiriesIT.aFileInAnotherOrderAndWithOtherLabelsIsTheSameFile`, which failed without the fix.
