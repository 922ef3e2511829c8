# B3264: a large bulk of returns never began

Fixed. Found by independent testing of the rules and of the connectors, by a model. It broke P18.

## How it showed

With a round trip of 16 ms, 10,000 returns got `unanswered` after the longest wait, at every try. On loopback they took 114 s.

## Cause

Each return fetched and verified a page of up to 1,024 entries, one after another, and kept only the first entry. The account to be repaid was read singly too. Nothing outlasted the request.

## Fix

`FeedEntries` fetches the fewest pages that reach all the entries, eight at once, and keeps only the wanted proofs. The repaid accounts are read together. The tester's 10,000 returns then settled in 22 s, in one run with a round trip of 16 ms and one with 50 ms. The whole network shared four cores.

Entries that lie over 1,024 apart in their feed still take a page each, so one request may not get them all. `ScatteredEntries` keeps what the last two such bulks have fetched, and a retry at the same gateway goes on from there.
A message that proves single entries would be quicker, but needs a new version at every executor.

## Cost

Those two bulks can keep 20,000 proofs, which no request is charged for.

## Test

`GatewayBulksIT.theLargestBulkOfReturnsSettles`. No test has entries that lie far apart.
