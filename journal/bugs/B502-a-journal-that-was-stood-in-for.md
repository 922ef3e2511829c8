# B502: a journal that came back after another had stood in for it paid again

Found by a tester of the clients and connectors, on real processes.

## How it showed

`payments/` was moved away, as an unmounted disk would be. `pay` made a new journal, recovered, and paid a file. Others made 400,000 transfers. The first folder was moved back, and the same command
paid the file again, under the same `--run`. That broke P42.

## Cause

A journal's count in the machine's memory is named after its own secret. The stand-in had another, so the first journal's count and marks still matched. Only the check of 5 s was left, and it gave up behind the others' transfers.

## Fix

The machine also notes which journal was last opened for each purpose in each member's folder, wherever its files lie: see `JournalPlace`. A journal that is opened there ends the count of any other, which then recovers as a copy does.
A journal whose place cannot be noted keeps no count.

## Cost

Every opening lists `/dev/shm`, and each journal leaves one more file of 8 bytes there. A move alone still costs no wait.

## Tests

`JournalRecoveryTest.aJournalThatComesBackAfterAnotherStoodInForItRecovers` and `FirstJournalTest.aJournalOfFilesRecoversAfterOneOnAnotherDiskStoodInForIt`.
Both failed without the fix. The tester's script was run again with no indexer up: the journal that came back recovered, and signed nothing.

## Attempts to break it

On real processes, a tester then tried swapped folders, and found [B555](B555-an-earlier-journal-of-keys-comes-back.md) and [B557](B557-a-stand-in-behind-a-link.md).
