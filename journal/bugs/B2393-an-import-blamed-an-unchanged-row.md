# B2393: a repeated import blamed a row that had not changed

**Fixed.** Found by reading the code, by a model.

A row that names no keys means the folder's `accounts.key`. In a folder with another, a finished import said to put each row back as it was.

It still stops, since that folder cannot sign for those accounts, but now names this cause and its cure.

Test: `AccountImportIT.theGreatestBalancesFitAndAFolderWithAnotherAccountsKeyIsToldOfThat`, which failed without the fix.
