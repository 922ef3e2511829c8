# B615: after two copies were restored in turn, a key that had paid was answered `expired`

Found by a tester of the clients and connectors, on real processes.

## How it showed

A key got 202 while storage was down, and a copy of `gateway/` was taken. An older copy was restored, and the key's retry was signed anew and paid. Then the later copy was restored.
The retry got `expired` with `retry: new-key`, during the recovery and after it. A caller that did as it was told paid twice. That broke P50 and P52.

## Cause

A stored entry stood at once. Only a key that the journal lacked was looked for among what the ledger had shown. [B571](B571-an-older-record-of-a-paid-file.md) had fixed that for files only.

## Fix

Two answers send a caller to a new key: `expired`, where nothing of the request has run, and `key-reused`. Neither is given during a recovery. After it, both are given only if the ledger
has shown no payment under the key beside the entry's own. If it has, the request is treated as that of a forgotten key: it gets the ids that paid, and so their outcomes. That is stored as a second entry of the key.
It is never given new ids. Nor is a key `expired` under which another of the member's journals has paid from the same account.

This holds for transfers, bulks and `/v1/operations`, and for an expiry that the copy has stored already.

## Cost

- During a recovery, 503 takes the place of those two answers.
- If such a request cannot be signed as it was, or another journal has paid, the answer stays 503, and `detail` names the transaction. It is not 409, because the first entry has been sent by then.
- If the other copy's transaction was refused, the answer is still `expired`. Nothing has moved under the key either way.
- `GET /v1/transactions/…` speaks of one transaction and not of a key, so it still says that the first has expired.

## Tests

`RestoredJournalsIT.whatHasPaidKeepsItsOutcomeThoughItsRouteIsSpentOrTheCopyHasAnEntryThatNeverRan` failed before the fix. It has a transfer, a bulk, an entry for another request, and a key that has truly expired.

## Attempts to break it

By its author's reading. The tester's script was run again on real processes, and every retry got its first outcome.

Another tester's two restores in turn held for a transfer, a changed body, bulks, a rekey, a refusal and a true expiry. `/v1/operations` was not tried.
