# B600: `pay --dir ..` missed a stand-in behind a symbolic link, and paid twice

Found by a tester of the last fixes, by reading. A developer then showed it on real processes.

## How it showed

The command was `cd LINK/sub; granary pay --dir ..`. The link was switched to a spare disk, which paid a file, and back. With no indexer up, the same command paid that file again. That broke P42.
So did a link to `sub` itself.

## Cause

[B576](B576-more-paths-to-one-folder.md) added the shell's path only for a folder at or below the working one.

## Fix

Every folder is also known by the shell's path to it. A `..` is taken out of that path only if the shorter one leads to the same folder, so the new name is never that of another folder.

## Cost

One more note in the machine's memory for each linked working folder from which a journal is opened. With no true `PWD`, a relative `--dir` is still known only by its real path.

## Tests

`JournalPlaceTest.aFolderAboveTheWorkingOneIsKnownByTheLinkToo` fails without the fix. On real processes, both kinds of link now make the journal recover, and the file is paid once.

## Attempts to break it

A first fix looked only at relative paths. It passed its test and still paid twice on real processes, since a command makes `--dir` absolute first. The test now does so too. A tester then found [B662](B662-one-target-beside-the-link.md).
