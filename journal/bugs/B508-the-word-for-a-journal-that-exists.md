# B508: the word that a folder is new vouched for the loss of a journal that existed

Found by a tester of the payers' fixes, on real processes.

## How it showed

A gateway had started. The operator ran `ceremony never-paid` before the first `pay`, truthfully. A bank file was paid, and `gateway/` was lost within the hour. With no indexer up, the same file was paid again. That broke P66.

## Cause

The word made a note for every journal, and only the creation of a journal uses up its note.

## Fix

`ceremony never-paid` gives the word only for what the folder does not have yet.

## Cost

None.

## Tests

`FirstJournalTest.theOperatorsWordDoesNotVouchForTheLossOfJournalsThatExisted`.
It failed without the fix. In the tester's script nothing is paid again, because the gateway stops at [its own lost journal](B503-restore-to-before-the-gateways-first-start.md) first.

## Attempts to break it

On real processes, a tester then tried the word and then a loss of `gateway/`. It held.
