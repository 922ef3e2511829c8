# B2011: with a large `ibans.csv`, look-ups made the gateway run out of memory (fixed)

Found by independent testing of the back office and its connectors, by a model.

## How it showed

With 500,000 IBANs, 100 look-ups at once by a reader ended the gateway with `OutOfMemoryError`.

## Cause

Each request parsed a table of its own, for which nothing was charged.

## Fix

`IbanFile` gives all requests one table. It parses again when the file's time or checksum has changed, and once more if that happened meanwhile. Going by time and size alone was rejected, since the table decides who is paid.

## Cost

Each request still reads the file for its checksum, one at a time. The table stays in memory.

## Tests

`IbanTableTest.requestsShareOneTableUntilItsFileChanges`.
