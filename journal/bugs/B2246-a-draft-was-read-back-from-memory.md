# B2246: a new file was read back from memory before its source was deleted

Found by a model, by reading the code.

## How it showed

A test found every page of a synced draft still in the system's cache. Reading it back could therefore not show a write that the device had lost. No loss was shown.

## Fix

After the sync the node has the system drop those pages, with `posix_fadvise`. Direct reads were rejected, since some file systems refuse them. A cache inside the device can still answer.

## Cost

Each file is read from the device once more. The time was not measured.

## Test

`HistoryFolderTest.aSyncedDraftIsReadBackFromTheDevice`, which failed before.
