# B307: a busy ledger cannot be read when messages take nearly four seconds and storage nodes are down

This bug is open.

## How it showed

With 4 of 12 storage nodes down, a transfer every half second and messages of 3.99 s, one read got no answer in 120 s, the next took 56 s, and a statement got none in 200 s. Transfers were saved.
At 3.5 s, or with all storage nodes up, a read took one round trip.

## Cause

By counting messages: from a block's date to its seal's arrival there are six, which take 24 s. When too few of the holders that forward pieces are up, executors fetch the pieces once the block is final.
That makes eight, and so over 30 s once a message takes 3.75 s. A client refuses a seal that old.

## Fix

None was tried. The 30 s are a promise, so they cannot be raised. Executors would have to fetch the missing pieces before the block is final.

## Cost

Only answers are lost, and none is wrong.

## Tests

`SlowNetworkTest.aBusyLedgerIsReadWithAThirdOfStorageDown` is expected to fail at 3.99 s. Its control, at 3.5 s, passes.
