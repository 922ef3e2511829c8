# B3301: two drafts with one id looked like one

Found by a lead from independent testing of the ledger's rules, by a model.

## How it showed

By reading, a drafter could send the same terms and id again with a later deadline. Both had the same heading, and both could settle.

## Cause

The words named a draft by its first id. Only the ticket, which covers the deadline, keeps a draft from settling twice.

## Fix

The words give the ticket in full, and say that any other draft can settle as well, even with the same id and terms.

## Options that lost

Deriving the id from the deadline would make the drafts of release 0.5 unreadable.

## Tests

`SignersWordsTest` and `hostile-drafts.test.ts` hold both clients to the published words.
