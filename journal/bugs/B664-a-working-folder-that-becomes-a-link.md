# B664: a stand-in is missed if the working folder was no link at first

Found by a developer, by reading, while fixing [B662](B662-one-target-beside-the-link.md). It is open.

## How it showed

The command is `cd /srv/cur; granary pay w.csv --dir ../folder`. `/srv/cur` is a real folder, is replaced by a link to `/srv/spare/in`, and is put back. The two journals share no name, so with no indexer up the first can pay the spare's file again, as in B662. Only the names were tested.

## Cause

The first folder is noted as `/srv/folder`, and the spare as `/srv/cur/../folder`.

## Fix

None yet. Noting the whole path with no link too would cure it. But a command has made `--dir` absolute by then, so every working folder of every command would leave a note, with no bound, and each old note could cause a needless recovery. That was not tried.

## Cost

None.

## Tests

`JournalPlaceTest.aStandInSharesANameThoughTheWorkingFolderWasNoLinkAtFirst` is marked.

## Attempts to break it

There is no fix to break.
