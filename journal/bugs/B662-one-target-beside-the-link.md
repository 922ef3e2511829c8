# B662: `pay --dir ../folder` paid twice if only one of a link's targets lay beside the link

Found by a tester of the last fixes, on real processes.

## How it showed

The command was `cd /srv/cur; granary pay w.csv --dir ../folder`. The link led to `/srv/in`, then to `/srv/spare/in`, whose folder paid the file, and then back. With no indexer up, the same command paid the file again. That broke P42.

## Cause

[B600](B600-a-folder-above-the-working-one.md) noted either the shortened path or the whole one. One folder was `/srv/folder` and the other `/srv/cur/../folder`, so they shared no name.

## Fix

If the shell's path has a link in it, the whole path is always one of the names. No name was taken away.

## Cost

One more note in the machine's memory for each linked working folder. A journal that replaced another may recover once more, when it is first opened from such a folder.

## Tests

`JournalPlaceTest.aStandInSharesANameThoughOnlyTheFirstTargetLiesBesideTheLink` fails without the fix.

## Attempts to break it

A working folder that was no link at first is [B664](B664-a-working-folder-that-becomes-a-link.md).

Another tester's one run paid once.
