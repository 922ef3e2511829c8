# B325: copies of feeds' pages fill a slow link

This bug is open.

## How it showed

In the ordeal `narrow_link` of `scripts/nemesis`, on `4a2c7f4e` with four nodes in each layer, a gateway that had just started got a link of 2 Mbit/s. For 64 s it proved only one read, and 23 of 45 reads got 503 after 30 s.
Every node was ready, and another gateway's reads took under 0.1 s at the median. It was not [B38](B38-reads-behind-a-backlog.md), since nothing had been signed yet.

The record does not say what the link carried. The cause was found by reading, and gives the same symptom in the simulator, where 9 of 45 reads time out.

## Cause

A gateway that starts reads sixteen members' feeds at once, for 5 s. A full page has about 516 kB. `IndexerClient` asks the next indexer for the same page after 0.6 s, and goes round again,
whatever each still owes. A page that has been given up is still sent. So the link fills with pages, and reads wait behind them.

A restored journal reads in the same way, with 30 s for each page, and starts again if one fails. In the simulator, four rounds of sixteen pages got these many in time:

| The member's link | Pages in each round |
|---|---|
| 10 Mbit/s | 16, 16, 16, 16 |
| 5 Mbit/s | 16, 15, 15, 10 |
| 4 Mbit/s | 16, 10, 2, 4 |
| 2 Mbit/s | 10, 0, 1, 1 |

So a restored journal with long feeds to read may never recover on such a link, and then signs nothing new. That was not tried with a real journal.

## Fix

None was tried. Pages need a window for each indexer, as reads have in `OwedReplies`, and a journal should ask for fewer at once while they are late.

## Cost

Only answers are lost, and none is wrong.

## Tests

Both tests in `PagesOnASlowLinkTest` are expected to fail. Their controls, at 10 Mbit/s, pass.
