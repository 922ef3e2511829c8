# B2097: a spreadsheet's rounding of an account paid its neighbour (fixed)

Found by independent testing of the back office and its connectors, by a model.

## How it showed

An admitted member's accounts have 16 digits and are consecutive. A row for 5295247999369227, cut to the 15 digits that a spreadsheet keeps, paid 5295247999369220.

## Cause

The damaged number is as valid as the true one.

## Fix

Every damaged number has 16 digits and ends in 0, so the CSV reader refuses that form, for payers, payees and `ibans.csv`. An account that really has it is written with an apostrophe first, which no spreadsheet writes before a number.
Moving the blocks below 10¹⁵, or opening no such number, was rejected: it changes a rule of the ledger, and protects no account that is open already.

## Cost

A tenth of an admitted member's accounts need the apostrophe in a CSV file.

## Tests

`CsvTableTest.aNumberThatASpreadsheetMayHaveRoundedIsRefusedUnlessItIsText`.
