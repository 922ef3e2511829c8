# B2392: an `ibans.csv` that was cut inside its last number paid another account

**Fixed.** Found by reading the code, by a model.

The first digits of an account's number are another account's. `ibans.csv` is read whenever a bank file comes, also while somebody overwrites it, so a half written one paid a stranger.

Such a file can be told from a whole one only by its line end. Without one, the last IBAN cannot be used, nor be given to the account that it seems to name. Independent testing found that the first fix missed the latter. The other IBANs still work, so that an upgrade stops no gateway. The cost is that a whole file with no line end needs one.

The same rule was built for a file of payments, and taken out again. Its writer says when that file is whole, by paying it. A last line with no end is ordinary CSV, which editors and exports write, and which the last release took.
So a file of payments that is handed over cut inside its last number still pays what it then says. The same holds for a list of accounts.

Test: `IbanTableTest.aNumberThatMayBeCutIsNotPaid` and `BankFileEnquiriesIT.anIbanWhoseNumberMayBeCutIsPaidOnlyOnceItsLineHasAnEnd`, which failed without the fix.
