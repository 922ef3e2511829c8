# B760: an amount that could be read in two ways was guessed (fixed)

## How it showed

`transfer --amount 500` paid $5.00, and the same with `--asset` paid $500.00. In a file with the columns `asset,amount,reference`, a row that ended in an
unquoted `1,250.00` paid 1.00, with the reference `250.00`.

## Cause

Each reader took the first reading that it found, and did not ask whether there was a second.

## Fix

A whole number without its asset is refused if the asset has a scale. The CSV reader joins an amount with the cells after it, and gives that row to the
same parser. If it passes too, the row is refused. A pattern for the reference column would have missed `amount,to,reference`, in which the slip pays a stranger.

## Test

`CsvTableTest`, `PaymentCsvTest` and `SettlementIT`.
