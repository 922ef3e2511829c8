# B50: two payment files with a long attribute killed the gateway

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

Two `pain.001` files, each with an `xsi:schemaLocation` of 16 MiB, ended the gateway with an `OutOfMemoryError`.

## Cause

The parser bounded text but not attributes, and the validator split the value into eight million strings.

## Fix

An element whose attributes have more than 2,048 characters in all is refused before the validator sees it.

## Cost

A file with longer attributes gets 400.

## Tests

`Pain001Test.aLongAttributeIsRefusedBeforeTheValidatorSplitsIt`. The two files were also sent again to a real gateway, which lived.

## Attempts to break it

Other files still filled the heap: see [B126](B126-names-and-references-fill-the-heap.md). Many short `xsi:schemaLocation`s did not, and nor did one comment of 16 MiB.
