# B572: `--check` said that a forgotten file, which had paid, would be signed

Found by a tester of the fixes for forgotten files, on real processes.

## How it showed

After a restore, `pay FILE --check` of a file that had paid said "1 of 1 payments would be signed". Paying it gave `ACSC`, and moved nothing.

## Cause

A forgotten file's transactions are made again with their old ids. `FilePayer.foresee` took each of them for a new one.

## Fix

The check asks the ledger for the outcome of each transaction that a forgotten file would get. It still signs, sends and stores nothing.

## Cost

The check of a forgotten file makes one query for each payment. One that is not answered in time is `PDNG`.

## Tests

`RestoredJournalsIT.WhenAnotherCopyHasPaid.aCheckGivesAForgottenFileTheStatusesThatItHad` failed before the fix. It has a payment that settled, one that was refused, and one that the forgotten file lacked.

## Attempts to break it

Another developer ran the tester's script again, and the check said that the payment was settled.
