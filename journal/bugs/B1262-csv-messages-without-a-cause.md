# B1262: some CSV files were refused without their cause

Fixed. We tried about 60 spellings each of a file of payments, accounts, assets and IBANs, and of a statement. No amount or account was misread.

- `ibans.csv` refused a title or a `sep=` line, which the other lists skip.
- A statement saved with semicolons or quotes was "not JSON". It is a proof, so it is still refused, and the message now says why.
- The lists of accounts and assets did not show a bad cell, so a no-break space could not be found.

A reference with a decomposed accent or a no-break space makes a file of payments another run. `pay` then stops and asks which run it is, and pays nothing twice.
