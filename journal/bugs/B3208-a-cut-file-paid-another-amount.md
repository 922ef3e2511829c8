# B3208: a cut or unquoted file paid another amount, account or reference

**Fixed.** Found by independent testing of suspected failures and of the connectors, by a model, on real processes. It broke P43 and Q54.

`pay` paid 12.00 for `1250.00` and account 85 for 851, from files that were cut in their last cell. It paid 13.00 for `Invoices 12,13,1525`. Even with `--count` and `--total` it signed the reference `invoice 44` for `invoice 4471`.

**Cause.** The reader only told its callers in which column a file ended. Each had its own list of columns to mind, and `pay` and `account import` used theirs only if a total or a count was given. The ceremony's lists had none.
[B2392](B2392-a-cut-number-was-paid.md) and [B2571](B2571-a-comma-moved-the-amount.md) had left these cases on purpose.

**Fix.** `CsvTable` itself refuses a file with no last line end, unless the last cell is provably whole. Every kind of file must say which forms prove that.

| The last cell | Is whole if |
|---|---|
| Any | It is in quotes, or its column has no name |
| An amount | `--total` is given, or it has all the asset's decimal places. The mark must surely be decimal, since `1.25` may be the start of `1.250,00` |
| A payment's asset | Always, since the payer's account must hold that very asset |
| A threshold, a scale, a year | No further digit is possible |
| An IBAN | Its check digits are right |

`ibans.csv` passes the same rule, but only its last row becomes unusable, since a gateway reads it while it is being written.

A row is also refused if a text seems to go on in the next cell, and the row is sound with the two joined. A text seems to go on if it ends in a number like the next cell's, or if only its separator has a space after it.
That covers a moved account as well as a moved amount. `--total` lifts the doubt where the amount is what would move.

**Options that lost.** Refusing every file with no last line end would refuse sound exports whose last cell cannot be cut. Doubting all bare digits after an amount would refuse every file that has order numbers there.

**Cost.** A whole file that ends in an unquoted text, an account or a whole amount needs a line end. `lot 12,13,4471` under `reference,amount,memo` needs quotes or `--total`.

**What is left.** `rent,13,1525` is read as RFC 4180 says. A cut exactly between the two quotes that stand for one is not seen. Only `--count` and `--total` show lost rows.

**Tests.** `CsvTableTest.aLastCellThatMayBeCutIsRefusedUntilItsLineHasAnEnd` and `aTextThatSeemsToGoOnInTheNextCellIsRefused`. `PaymentCsvTest.aFileWithNoLastLineEndPaysOnlyIfItIsWhole` cuts a row at every character.
A test of `SettlementIT` demanded that a file which ends in an account is paid, and now demands `--total` for one that ends in an amount.
