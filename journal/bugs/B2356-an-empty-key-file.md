# B2356: a full disk left an empty key file

**Fixed.** Found by reading the code, by a model.

## How it showed

When the write of a node's key failed, an empty file stayed under its name. It passed for the key wherever only the name is looked for, and a second try could not create it.

## Cause

`KeyFile.create` made the file, and then wrote it.

## Fix

It uses `AtomicFile.create`, which also syncs the folder.

## Test

`KeyFileTest.aWriteThatFailsLeavesNoFile`, which failed before.
