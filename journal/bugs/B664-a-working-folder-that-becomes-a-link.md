# B664: a stand-in is missed if the working folder was no link at first

Found by a developer, by reading, while fixing [B662](B662-one-target-beside-the-link.md).

## How it showed

The command is `cd /srv/cur; granary pay w.csv --dir ../folder`. `/srv/cur` is a real folder, is replaced by a link to `/srv/spare/in`, and is put back. The two journals share no name, so with no indexer up the first can pay the spare's file again, as in B662. Only the names were tested.

## Cause

The first folder is noted as `/srv/folder`, and the spare as `/srv/cur/../folder`.

## Fix

Always noting the whole path would leave a note for every working folder of every command. So a journal that is opened with no link only looks under the whole path.
A note there shows that the path has been a link, and the journal then takes that place like any other, and recovers.

In the other direction, a used journal that first comes by a link looks under the shortened path. If another is noted there, it recovers once, and leaves that one in its place.

## Cost

Up to two more listings of the machine's memory at each opening. A working folder that was never a link leaves no note.
One recovery is needless if `LINK/../folder` and the `folder` beside the link are two folders of one user and network that are both in use.

## Tests

`ReplacedWorkingFolderTest` has both directions, and those two cases fail without the fix. Its third counts the notes.
The command was also run on real processes, with the indexers up: the first journal went into recovery when it came back, and without the fix it did not.

## Attempts to break it

By its author. The test switches twice, and uses both folders side by side, which must not make them recover in turn.
A gateway's choice among journals of keys uses the same names as before, so there a stand-in is still [B555](B555-an-earlier-journal-of-keys-comes-back.md).

For another tester a plain link caused no recovery, and after a stand-in nothing was paid twice.
