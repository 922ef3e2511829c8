# B2543: an unusable `ibans.csv` gave a bare 500

**Fixed.** Found by independent testing, by a model.

With a bad row, or a last number that may be cut, a bank file, an enquiry or a `camt.053` got `internal`. The log asked the operator to report a fault.

They now get `signer-unavailable`, as for a route that is missing, with a detail that names the file. Only the log shows its rows. A statement looks its IBANs up before it begins, so that the error is not lost in a cut answer.

Test: `BankFileEnquiriesIT.anUnusableTableOfIbansIsNamedAndItsFilePaysOnceItIsMended` failed without the fix.
