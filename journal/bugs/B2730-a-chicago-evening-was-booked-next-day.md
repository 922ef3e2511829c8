# B2730: a `camt.053` booked a Chicago evening on the next day

Fixed. Seen in a trial of a harvest week, by a model.

## How it showed

The statement for 9 January in Chicago dated the evening's entries, and the closing balance, on 10 January.

## Cause

The period's bounds lost their offsets when they were parsed, and every date was UTC's.

## Fix

`StatementZone` keeps the offsets, for the command and the gateway. A period in UTC gives the same file as before. A single day is right even if the clocks change in it.
An offset does not say when they changed, so in a longer period across a change an entry within an hour of midnight can have the neighbouring date. The guide says to split such a period.

## Tests

`BankFilesIT.aStatementHasItsDaysInTheOffsetOfItsPeriod`.
