# B2092: CSV amounts were misread, and a row above the header was skipped (fixed)

Found by independent testing of the back office and its connectors, by a model.

## How it showed

`pay` paid 1.25 for `1.250` in a column that also had `"2.480,5"` and `1.250.000`. It paid 1 for an unquoted `1,250.00` of an asset with no decimals, and for `1, 250`.
A row with another separator above the header was taken for a title. Each ended with 0.

## Cause

Each cell was judged alone. A second reading counted only if it could have been paid, and only if no space followed the comma. Any line of one cell above the header was a title.

## Fix

- `DecimalColumn` judges a column together. `1.250` is refused beside a decimal comma or grouping points. It is also refused beside a bare `980`, unless a number such as `0.5` or `50000` shows that points do not group. The first fix trusted `5000` too, but Spanish formats group only from five digits.
- `OtherReadings` refuses a comma that splits anything shaped like an amount, whatever the asset's scale and the spaces.
- A line above the header that has the shape of a row, under any separator, is refused.

No file is read otherwise than before: more are refused, so no run's digest changes. Taking the column's convention and paying 1,250 was rejected for that reason.
Refusing every `1.250` was rejected too. Between commas it is how programs write an asset with three decimals, so a column of nothing else is still read as decimal.

## Cost

Some sound files are refused, such as an unquoted whole amount before a reference of one or two digits. The message says how to write them.

## Tests

In `CsvTableTest`: `aPointIsNotTakenForDecimalIfItsColumnMayGroupByPoints`, `anUnquotedCommaThatMayBelongToTheAmountIsRefused` and `aRowAboveTheHeaderIsNoTitle`, which failed without the fix.
