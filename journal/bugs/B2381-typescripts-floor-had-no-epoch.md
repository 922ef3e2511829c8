# B2381: TypeScript's floor and scales outlived their epoch

**Fixed.** It is the mistake of B2451 and B2453. Found by reading the code, and shown with the sample network's keys, by a model.

## How it showed

A client saw a height that the next handover ruled out. Every later read got `below-floor`, even after a restart with its `folderFloor`. It also sent amounts in a scale that only the ended epoch had proven.

## Cause

The floor only rose, and the client fetched handovers only when it was shown a proof that needed them.

## Fix

A height binds only up to the block that opens the next epoch, and a scale is read again in each epoch. `FloorStore`'s methods each have one more argument, which existing stores ignore.
`folderFloor` keeps `HEIGHT.EPOCH` beside `HEIGHT`, so earlier releases can still share the folder.

After a read times out, the next one first asks for the handovers. Reacting to `below-floor` was rejected, since a gateway says that only after its whole wait, which may outlast the caller's.

## Cost

One read fails before the client recovers. Each timeout costs one more request, and each stored height one more empty file.

As in Java, a height with no epoch binds for ever: one from `raiseFloor`, an earlier release or a store that ignores epochs. It may be of an epoch that the client has yet to learn.

## Tests

Three tests of the client in `test/epochs.test.ts`, from "comes down from a height that a handover rules out" on, failed without the fix.
