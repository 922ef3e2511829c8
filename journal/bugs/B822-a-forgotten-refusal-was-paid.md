# B822: A row that 0.2.0 had had refused was signed again unasked (fixed)

## How it showed

With `pay`'s journal stale or lost, repeating an old command signed its refused rows anew, without `--retry-refused`. Their payees may have been paid by other means.
A paid row with another memo also passed for paid.

## Cause

A forgotten run was imported from the feeds, which show neither refusals nor memos.

## Fix

The upgrade fetches those transactions from storage, and imports them as it does a journal's. The matching of rows with lost memos is gone.

## Tests

`StaleOldJournalsIT.anOldRunGetsItsOldReport` and `noFormOfAForgottenRunsFileIsTakenForNew`.
