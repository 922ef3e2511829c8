# B517: orderers never noticed that their disk had been mounted

Found by a tester of the core, on real processes.

## How it showed

Two or all of four orderers started before their volumes were mounted. The operator mounted them, as their logs advised. They stayed on the hidden, empty databases,
and nothing was saved until they were restarted.

## Cause

The check of [B3](B3-late-mount.md) ran only after a sync or an error. An orderer that has lost its disk, and cannot get a fence, never syncs again.

## Fix

That of [B516](B516-emptied-disk-stays-ready.md): the store looks for its folder every second. The node halts, and takes up the folder that is now at the path.

## Cost

None beyond that of B516.

## Tests

`LateMountTest.aNodeThatWritesNothingAlsoMovesToTheDiskThatIsMountedOverItsFolder`, which failed before. In the tester's run with bind mounts, transfers were saved again
2.2 s after two orderers' volumes were mounted, and 3.0 s after those of all four.

## Attempts to break it

Those of B516. The tester also saw idle executors hold on to a file system that had been unmounted. The same check covers that, but it was not run again.

On real processes, a tester then tried 25 rounds of unmounting and mounting. It held.
