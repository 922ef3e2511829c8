# B2263: a row with spaces for separators was still taken for a title

Fixed. It is more of [B2092](B2092-amounts-with-two-readings.md), and was noted during that work, by a model.

## How it showed

`7 1 250 USD` above the header was skipped without a word. So was such a row in the header's own order of columns, or after a memo. A stray quote could swallow it too.

## Cause

A line was split at its first spaces, and read only as the required columns in their usual order.

## Fix

`OtherReadings` tries the line's words in that order and in the header's. An optional column takes any number of words, one other cell may be grouped by spaces, and words after the last cell are ignored.
Looking for a row anywhere in the line was rejected: the title `BALANCES 31 DECEMBER 2026` would be account 31 of an import.

## Cost

A title, or a line of a memo, that begins as a sound row does is refused. Each such line with a number in it is parsed some dozens of times.

## Test

`CsvTableTest.aRowWithSpacesForSeparatorsIsNeverSkipped` failed without the fix, in each of its five cases.
