# B2093: a quote in a memo swallowed the next rows (fixed)

Found by independent testing of the back office and its connectors, by a model.

## How it showed

A tab-separated export quoted nothing. One memo began with a quote, and a later one ended with an inch mark. `pay` said that 3 of 3 rows were settled, of a file with five.

## Cause

RFC 4180 reads all that lies between the two quotes as one cell.

## Fix

A record is refused if more than one of its lines has the shape of a row. The lines are judged as the file has them, since the cell alone holds only parts of rows unless the memo is the last column.
Forbidding line breaks in memos was rejected, because spreadsheets write them.

## Cost

A memo with a line such as `4471,4472,4473,4474` must be put on one line.

## Tests

`CsvTableTest.aQuoteSwallowsNoRow`, which failed without the fix.
