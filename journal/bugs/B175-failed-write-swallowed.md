# B175. The XML writer went on after a failed write

Found by a reviewer who was trying to break an earlier fix.

## How it showed

A `camt.053` was written to a writer that failed once. For a statement of 14 entries, 18 of 60 such failures were not thrown. The document lacked its last few
kilobytes, and still ended with `</Document>`. Each also logged a stack trace, outside the limit on the gateway's error log. It came with the fix of [B49](B49-statement-memory.md), and was in no release.

## Cause

JAXB buffers its output, and only logs an `IOException` from its last flush.

## Fix

`MessageWriter` carries the failure through JAXB unchecked, and throws it afterwards.

## Cost

None.

## Tests

`MessageWriterTest` failed before. The first case was run again, and all 60 failures were thrown, with nothing logged. No real connection was cut.

## Attempts to break it

The change was read: both `write` and `flush` carry a failure through JAXB, and it is thrown as it came. Nothing was run.
