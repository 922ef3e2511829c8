# B515: `up` deleted a folder named `example` that it had not made

Found by a tester of the operator's tools, by reading, and then shown on real processes.

## How it showed

`up --dir D` was run where `D/example` held a file of the user's. The file was deleted. `D/accounts.bin` would have been overwritten.

## Cause

The creation clears what an interrupted one has left, and did not count these two among the signs of a folder in use.

## Fix

Unless its own mark of an unfinished creation is there, it refuses a folder that has either.

## Cost

None.

## Tests

`LocalNetworkTest.aNewNetworkReplacesNothingThatItFindsInItsFolder`.

## Attempts to break it

On real processes, a tester then tried used folders, and found [B559](B559-a-file-named-unfinished.md).
