# B2600: a moved amount was still paid, in other spellings and with other separators

**Fixed.** It is what [B2571](B2571-a-comma-moved-the-amount.md) left. Found on real processes by independent testing of that fix, by a model. It broke P43.

Under `from,to,asset,reference,amount,memo`, the row `0,8,EUR@0,Invoices 4712,4713,1 500.00` paid 4713. So did `"1.500,00"`, and the same mistake in files with semicolons or bars.

**Cause.** The doubt had a pattern of its own for an amount, which was narrower than the reader's. And it was raised only where commas separate the cells.

**Fix.** The doubt asks the reader whether the next cell is a number, and holds for every separator. Only bare digits raise none, for the reason in B2571.

**The first form refused sound files.** Independent testing showed it with `Miete;1500,00;2027.001`, as a spreadsheet writes it, and had `1500.-` paid wrongly.
Where commas do not separate the cells, an amount with cents is now doubted only if the next cell has one or two decimals. The second form demanded the same mark, and another tester had `Lieferung 14.01;15.01;1500,00` paid wrongly. A currency's code or sign, a plus and `.-` count as parts of an amount.

**Cost.** More rows with a text, an amount and then a spelled number are refused until the text is quoted. `rent;1500;02.2027` is one.

**What is left.** Spellings that the reader never takes, such as `1.5E+03` or `RMB 1500.00`, raise no doubt. Nor does the whole amount of `Tickets 12,10;13,10;1 500`. By reading, nor do two unquoted separators with two last cells left out.

**Test.** Seven new cases of `CsvTableTest.anUnquotedCommaThatMayHaveMovedTheAmountIsRefused` failed without the fix. Eight more cases of `CsvTableTest` failed with its first form.
