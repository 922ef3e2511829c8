# B2242: a node said `ready` after checking only a part of a large disk

Found by a model, by reading the code.

## How it showed

In the simulator, a start missed damage beyond the first 512 MiB of files, beyond 256 MiB of a table, and in closed rows that had not been filed yet. Operators wipe other disks on the word `ready`.

## Cause

[B2062's fix](B2062-ready-with-a-damaged-pack.md) bounded the check, so that a start would not take longer as history grows.

## Fix

`ready` and *complete* mean that the node has read every byte of its files and every row of its database since it started, and has repaired what its duty needs.
The bounds are gone, and so is the note of when the node last ran. A holder first reads the end of each file, so that packing and repair do not wait for the rest.

"Read within the last month, and unchanged since" was rejected. It rests on clocks and on files' times, and a node could say `ready` with damage that `inspect` had just named.

## Cost

After each start a node is `refilling` for as long as one thread needs to read its disk. That is about half an hour for a terabyte at 500 MB/s, by arithmetic; no large disk was measured.
It signs and serves meanwhile, but `status` counts it against its layer's margin, so restarting nodes in turn takes longer.

## Tests

`FileScrubberTest.everyStartReadsEveryByte`, `PacksTest.aHolderReadsAllOfALargeDatabaseBeforeItSaysThatItIsVerified` and
`ClosedHistoryTest.anExecutorReadsItsUnconvertedHistoryBeforeItSaysThatItIsVerified` all failed before.

The first replaces `aNodeThatRestartsOftenStillReachesWhatNoStartReads`, with the same files and damage, and allows one start where that allowed seven.
Two tests of the scrubber's pace are now one, with the same numbers. Its 11 TB of files come after the start, which would otherwise read them.
