# B2070: `down` stopped nothing if the folder had been renamed

Found by independent testing of the operator's tools, by a model.

## How it showed

After `mv first second`, `down --dir second` said that no node was running, and exited with 0. All 13 processes went on.

## Cause

A pid file held its folder's path, so that a copy could not signal the original's nodes. A rename changes the path too.

## Fix

It also holds the folder's device and inode, and either identifies it. The path stays, since it says to whom the ports belong (B2064), and processes of an earlier release have nothing else.

## Cost

None.

## Tests

`LocalNetworkTest.aProcessIsStoppedThoughItsFolderWasRenamed`, which failed before.
