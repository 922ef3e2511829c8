# B3249: with one archiver down, retries never proved that a pruned draft had lapsed

Found by independent testing of disasters, by a model.

## How it showed

Four tries of 30 s at `/v1/drafts/outcome` all got 202, although one unbroken search took 72 s.

## Cause

A lapse needs an absence for each of up to 128 bodies within one call. An executor that has pruned reads their windows from an archiver in turn, and forgot each absence once it had sent it.

## Fix

An executor remembers the last 16,384 absences that it has searched for, so each try goes on where the last one ended. Java's and TypeScript's searches also end at the first receipt that used the ticket, and no longer wait for the earlier bodies' absences.

## Options that lost

A cache in the gateway would not help `trade status` or the Java client.

## Cost

About 3 MB of an executor's heap at most. A search still ends with its connection, so each try of a command must last as long as one window takes to read. A gateway keeps its connection.

## Tests

`PruningTest.anAbsenceThatHasBeenFoundIsNotSearchedForAgain` fails without the fix. `hidden-ticket.test.ts` and `DraftDeadlineTest` have the early receipt. In the original case the third try now proves the lapse.
