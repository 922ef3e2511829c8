# B2264: a `pain.001` that an earlier release had paid got `DU01` in another order or spelling

Fixed. It is what [B2098](B2098-a-sorted-file-was-another.md) left, and was noted during that work, by a model.

## How it showed

A file had been opened as 936464d3 opens one, and paid. A sorted copy got `RJCT DU01`. So did one that had `09:00:00.000Z` for `10:00:00+01:00`, which that release had answered with its statuses.

## Cause

Such a file has no key for its meaning, and no note of its order. Its payments' fingerprints have the date as it was spelt.

## Fix

`UndatedFile.reordered` finds each payment of the copy among the file's by the transaction that paid its `EndToEndId`. If all are found, it is the same file.
The first fix also matched a refused payment by its fingerprint. That has no `EndToEndId`, so independent testing, by a model, got the old refusal for a payment with a new id. It was removed.
A fingerprint is compared with the usual spellings of the date: with or without midnight or zeros after the seconds, and in its own zone and each of whole hours.

A payment that was not made left its id only in a digest of the whole file in its first order. So a sorted copy with such a payment cannot be told from one in which that payment was corrected,
short of trying every order. It gets `DU01`, as it did from those releases. Accepting a partial match was rejected, since a corrected payment would then get the old one's rejection.

## Cost

A date with a zone that does not match costs about 110 hashes for each payment that is compared.

## Test

`BankFileEnquiriesIT.aFileThatAnEarlierReleaseOpenedIsTheSameInAnotherOrderOrSpelling` failed without the fix.
