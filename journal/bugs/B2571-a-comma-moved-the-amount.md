# B2571: an unquoted comma in a reference moved the amount

**Fixed** for amounts with a decimal point. Found by reading the code, in independent testing of the clients, by a model.

Under `to,reference,amount,memo`, the row `7,Invoices 12,13,1500.00` paid 13, with the memo 1500.00. It takes a writer who quotes nothing and also leaves out an empty last cell, in every row that has one, since a short row is refused.

**Cause.** The reader looked for a comma that splits the amount, but not for one in a cell before it.

**Fix.** A row is refused if joining two earlier cells makes another sound row, whose amount has a decimal point or a comma, even one that could not be paid as written.
The first fix asked for a plain, payable amount, and trusted a present one that had a point. Independent testing then had four such rows paid wrongly.

**Cost.** A row with a text, its amount and then a decimal number is refused until the text is quoted.

**What is left.** `7,Invoices 12,13,1500` is read as RFC 4180 says. Refusing it would refuse every file whose last column has order numbers, which is far more usual, and which the last release took.

**Test.** `CsvTableTest.anUnquotedCommaThatMayHaveMovedTheAmountIsRefused` fails without the fix.
