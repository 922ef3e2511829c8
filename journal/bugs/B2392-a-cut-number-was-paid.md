# B2392: a file that was cut inside its last number paid another account

**Fixed.** Found by reading the code, by a model.

The first digits of an account's number are another account's. So an `ibans.csv` that was half copied paid a stranger, and so did a file of payments whose last column was `to`.

Such a file can be told from a whole one only by its line end. Without one, the last IBAN cannot be used, and a file of payments that ends in an account or an amount is refused.
The other IBANs still work, so that an upgrade stops no gateway. A list of accounts was left as it is: a cut balance issues too little, to the right account, and the whole list then names that row.

The cost is that a whole file with no line end needs one.

Tests: `IbanTableTest.aNumberThatMayBeCutIsNotPaid` and `Paying.aFileThatMayBeCutInsideItsLastNumberPaysNothing`. Both failed without the fix.
