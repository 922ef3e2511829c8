# B576: two more stand-ins behind a symbolic link went unnoticed

Found by a tester of the payers' fixes, on real processes.

## How it showed

A link was switched to a spare disk and back. A gateway then paid again a key that a new journal had paid there. So did `pay`, with no indexer up, if it was run from inside the folder with a relative `--dir`.

## Cause

The choice of [B555](B555-an-earlier-journal-of-keys-comes-back.md) was noted under the real path alone. And a process knows its working folder only by its real path, which undid [B557](B557-a-stand-in-behind-a-link.md).

## Fix

Both use `JournalPlace.pathsTo`, which adds the path by which the shell entered the working folder.

## Cost

One more note for each further path. A relative `--dir` with no true `PWD` is still known only by its real path, so a unit should give an absolute one, as the shipped unit does.

## Tests

`GatewayTest.aJournalIsRefusedAfterAnotherHasSignedBehindTheSameLink` and `JournalPlaceTest`.
Both failed with only the real path. In the tester's script the gateway now refuses the earlier journal.
`pay` from inside the folder recovers, and each paid once.

## Attempts to break it

`cd LINK/sub; pay --dir ..` still missed the link. That is [B600](B600-a-folder-above-the-working-one.md).
