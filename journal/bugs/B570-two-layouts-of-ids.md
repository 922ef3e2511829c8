# B570: two builds with different layouts of ids opened each other's journals, and paid twice

Found by a tester of the fixes for forgotten files, on real processes.

## How it showed

A bank file was paid by `3051ce88`, `gateway/` was restored, and the file was sent to the next build, or the other way round. Some payments were made again, and others were reported as rejected. That broke P66 and P67.

## Cause

[B519](B519-a-forgotten-msgid.md) changed the layout of ids, and raised no version. Each build's recovery missed some of the other's payments.

## Fix

Journals are now in format 3, so neither build opens the other's. Nodes' disks are in format 7, so no ledger with the earlier ids goes on under this build.

## Cost

A network of an earlier build must be founded again. No release has those builds. An earlier gateway with a journal of its own could still pay on a new ledger, until [B595](B595-an-earlier-build-connects.md).

## Tests

`JournalTest.aJournalOfAnUnknownFormatIsRefusedAndKept` now has format 2. It fails if the format is set back. In the tester's script each build now refuses the other's journal.
