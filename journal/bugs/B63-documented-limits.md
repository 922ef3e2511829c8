# B63. The page of formats gave other limits for a certificate than the code

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

It allowed 64 batches in an acknowledgement and 89,927 bytes in a certificate. The code allows 27 and 39,607, so a verifier written from the page would have disagreed with the executors.

## Cause

The page was not changed with the code.

## Fix

The page has the code's limits.

## Cost

None.

## Tests

`DocumentedLimitsTest` reads the numbers from the page and compares them with the code's.

## Attempts to break it

A second reader worked out 127 and 987 from the layouts, and found that voters, verifiers and the builder all use that one limit. The old numbers are in no other document.
The page's limits for transactions, batches, blocks, signatures, the register and frames match the code's constants too. All this was by reading.
