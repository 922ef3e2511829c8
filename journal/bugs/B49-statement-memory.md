# B49. A token that only reads killed the gateway with four statements (partly open)

## How it showed

A token that cannot spend asked for four `camt.053` statements of 25,000 entries, while it stalled its streams or its request bodies. The gateway ran out of heap and exited.

## Cause

One such statement is 62 MB, and was built whole several times: as JAXB's tree, as text, as a filtered copy and as bytes. And the limits of the classes of requests were never added up against the heap.

## Fix

The statement is checked first, and then written to the caller entry by entry, through a filter.

**The second cause is open.** The largest bodies alone add up to 600 MiB, before they are parsed, in a heap of 1 GiB. That needs one budget of bytes for all requests, which has not been built.

## Cost

A `camt.053` has no `Content-Length`.

## Tests

`StatementMemoryIT` has the two original cases, which failed before. `RequestLimitsTest` adds up the limits, and is expected to fail.

## Attempts to break it

The old and the new writer gave the same bytes for statements of 0, 14 and 2,144 entries, the last with a different character in each reference.
A failed write could be swallowed, which is [B175](B175-failed-write-swallowed.md). By reading, nothing else can fail once the first byte is out, since the amounts are checked before.
If a later bug did throw there, the caller would have status 200, and XML without its closing tags, which no parser accepts.
