# B195: `pay` took an ordinary transfer for a run that it had forgotten

Found by a reviewer who was trying to break an earlier fix.

## How it showed

On real processes, with no restore. `transfer` paid 300 from account 1 to account 2, under a random id that had been picked from some thousands. A new file with one such row
then ended with 0 and `settled_before` 1, and nothing was sent. A file with another amount for that payee ended with 3, as "like the unfinished run `recovered-...`".

## Cause

Every `pay` reads the feeds for its own ids, and one in 4,096 other ids passes that check. The gateway looks only for the fingerprint of a given key, so that does it no harm.
But since [B11](B11-restored-payment-journal.md), `pay` takes any fingerprint for a run whose name is lost.

## Fix

Twelve bits of a run's fingerprint are 0, and no other fingerprint names a run. One random id in 2^24 still has that form. So a lost run of a single payment is believed
only if that has the serial number with which a run begins, which is 13 bits more. Otherwise `pay` stops, and asks for `--run`.

What is left is one in 2^37 of the other transfers with a row's very accounts, amount and reference. No rule can make that 0: a transfer that happens to have the id that `pay` would have made
is, byte for byte, the transaction that `pay` would have signed.

## Cost

A run's fingerprint has 36 bits and not 48, so one pair of names in 2^36 counts as one run. Runs that were paid before this change are not recognised after a restore.

## Tests

`ForgottenRunsTest.aTransferWhoseRandomIdPassesTheJournalsCheckHasNotPaidTheFile` failed without the fix. `aRunWhoseNameIsLostHasPaidTheFile` is its control.
The case on real processes was not run again. `aLoneTransferWhoseRandomIdHasTheFormOfARunsIsNotTakenForTheFileUnasked` failed without the rule on serial numbers.

## Attempts to break it

A second reader made an id of the form that one in 2^24 has, and the file was reported as paid. That led to the rule on serial numbers. The form was also public, so that a payer's other software
could have been led to use it. It is secret since [B196](B196-minted-ids-fill-the-journal.md).
