# B166: after a restore, `pay` reported next month's file as paid

Found by a reviewer who was trying to break an earlier fix.

## How it showed

On real processes, a row with the memo "May" was paid, and `payments/` was restored. The same row with the memo "June" then ended with 0 and `settled_before` 1. Nothing was sent.

## Cause

An entry shows no memo, so the fix of [B11](B11-restored-payment-journal.md) gave a forgotten payment the memo of any row that was otherwise the same.
By the same rule, of two rows that differed only in their memos, the paid one could be signed again in place of the other.

## Fix

One bit of the id says whether the payment had a memo. If it had, `MemoCheck` makes the body again with each candidate's memo, and compares its hash with the entry's.
A payment that matches no row is one that the file no longer has, so `pay` stops and asks, as it does without a restore.

## Cost

A forgotten run with memos cannot be resumed if its payer's keys or its route have changed since, or the keys are not at hand. Its remaining rows must be paid as a new run.

## Tests

`RestoredJournalsIT.aRetryByARouteIsPaidOnceAndNeitherACopiedIdNorAnotherMemoPassesForAPayment` failed without the fix.

## Attempts to break it

- An ordinary transfer could pass for a forgotten run, and a new file was then reported as paid ([B195](B195-chance-id-passes-for-a-run.md)).
- By reading: a memo that cannot be proven leaves a payment without a row, and `pay` then stops, with or without `--run`.
