# B2355: an index of 0.2.0 with given-up entries could be filed as sound

**Fixed.** Found by trying what [B676](B676-given-up-blocks-in-the-index.md) left, in the simulator, by a model.

## How it showed

An indexer was given another branch's index. Where both blocks had entries, filing raised `wrong-file`. Where only the true one had any, it found damage and fetched them.
Where only the given-up one had any, nothing was noticed.

## Cause

Filing looked for each slice that the block's record names, and for no others.

## Fix

A page beyond the record's entries raises `wrong-file` too, and the runbook says to replace the disk.

The node does not mend itself. The rows by member and by account are stale too, also after missing entries were fetched, so it would have to discard its whole index. A release's bug could then make every indexer do so at once.
Volumes that are already filed are not checked again.

## Test

`ClosedHistoryTest.anIndexOfABlockThatWasGivenUpIsNoticed`, whose third case failed before. No real disk of 0.2.0 was tried.
