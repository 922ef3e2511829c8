# B2090: next month's pain.001 got last month's ACSC, and was not paid (fixed)

First noted by reading, and then shown on real processes by independent testing, by a model.

## How it showed

A file had the ids and amounts of an earlier one, and a later `ReqdExctnDt`. It got `ACSC`, and nothing was paid.

## Cause

A file's digest left the date out, and had the order and the generator's labels in, which is [B2098](B2098-a-sorted-file-was-another.md).

## Fix

The note that opens a file also takes a key for its *meaning*: its sorted payments with their dates. A file is the one that was opened only if it has that meaning, and otherwise gets `DU01`.
Changing the digest itself was rejected, since it names the keys of every payment that has been made. No existing key has changed.

A file that an earlier release opened has no such key, so `UndatedFile` asks its payments. The claims of 936464d3 have the date in their fingerprints.
One payment must have each of the copy's dates. The first fix wanted one in each block, and so rejected both copies of a file that a redated copy had finished.
Of 0.2.0 only the time at which a payment ran is known, so a copy is another file only if it cannot have been due then, in any zone. An old file of which nothing has run shows no date.

## Cost

One more key for each file. A generator that stamps the day of its export must keep the first date in a retry, or use a new `MsgId`.

## Tests

`BankFileEnquiriesIT.aFileWithAnotherDateIsAnotherFile`, which failed without the fix. `OldBankFilesIT` redates the files of 0.2.0, and `Pain001Test.theDigestIsWhatItAlwaysWas` has a digest that 936464d3 computed.
