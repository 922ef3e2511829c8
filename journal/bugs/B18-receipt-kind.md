# B18: a reference could make a true receipt fail

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

`verify` called a true receipt not genuine if its reference was `granary-payment-1`. By reading, the console did the same for the names of other formats, and for `protocol_version`.

## Cause

Both chose the kind of a file by searching its whole text for the name of a format.

## Fix

`FileKind.of` in Java and `fileKindOf` in TypeScript go by the file's own field `format`. `verify` and the console use them.

## Cost

The console parses a file once more.

## Tests

`SettlementIT`, with the case `aReceiptVerifiesWhateverItsReference`, whose first form failed before the fix. `FileVectorsTest` and `files.test.ts` check the same payers' receipts,
payees' receipts and statements, with references that name formats or hold quotes, a byte order mark and Unicode's line separators.

## Attempts to break it

By reading, a `format` that is nested, repeated or not a string makes no file genuine in either language, since each kind's check reads that field again, strictly. Nothing was found.
