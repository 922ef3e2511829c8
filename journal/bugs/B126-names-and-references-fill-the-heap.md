# B126: payment files could still fill the gateway's heap

Found by a reviewer who was trying to break an earlier fix.

## How it showed

After [B50](B50-long-attribute.md), two kinds of 16 MiB file each needed more than 400 MB to be read: one with a million prefixes, and one with
short elements of the type `xs:IDREFS`. The gateway reads three files at once in 1 GB. A file of attribute names needed more than 256 MB, and a plain one less than 128.

## Cause

The parser keeps every name that it meets, and the validator every word of a list of references. The bounds were for one element, and not for the file.

## Fix

A file may have 10,000 different names, among its elements, attributes, prefixes, namespaces, instructions and values that are names. The validator does not check references, which no message has.

## Cost

A file with more names, which only supplementary data could have, gets 400.

## Tests

`Pain001Test.aFloodOfNamesIsRefusedBeforeTheParserHasKeptThemAll` and `theValidatorKeepsNoListOfReferences`. Twelve kinds of file of the full size were then read or refused
in a heap of 128 MB. They were given to the reader, and not to a running gateway.

## Attempts to break it

The change was read, and no kind of name was found that it does not count. No file was tried.
