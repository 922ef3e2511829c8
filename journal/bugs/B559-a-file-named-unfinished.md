# B559: any file named `unfinished` let `up` delete a user's files

Found by a tester of the payers' fixes, on real processes.

## How it showed

In a folder with a file of that name, `up` deleted `example` and `nodes`.

## Cause

That was the name of its own mark of an interrupted creation, which turns off the guard of [B515](B515-up-deletes-a-folder.md).

## Fix

The mark is named `granary-up-has-not-finished`.

## Cost

A creation that an earlier build left unfinished must be deleted by hand.

## Tests

`LocalNetworkTest.aNewNetworkReplacesNothingThatItFindsInItsFolder` now has such a file.
It failed without the fix. The tester's script was not run again.
