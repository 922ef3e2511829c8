# B325: copies of feeds' pages fill a slow link

Found by the check of the promises on real processes.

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

`OwedPages` counts what each indexer owes, also for queries that are over. An indexer that is late with anything is asked for nothing more, and it owes one long page at a time, or up to eight if it is fast.
Long polls and pages that are known to be short need no such place. A lost request is told from a slow page by a probe for an empty page, since an indexer answers in order.

A long page goes to a second indexer only after twice the time of the fastest indexer's last one, and after half the query's remaining time at the latest. Only a true page that came first is timed.
So liars take no room but their own, and cannot stretch the wait while an honest indexer is faster.

A journal's `PageThrottle` repeats a read that timed out while others were answered, and reads one fewer at once from then on.

The same pattern was in [the audit](B380-copies-fill-an-audits-link.md) and in [the console's requests for blocks](B381-the-console-fills-a-slow-link.md). The TypeScript client has one request open for each call, and repeats it only when it has ended.

## Cost

A new reader gets one long page from each indexer in the first round trip, and so do statements as long as their pages prove short. A lost request keeps its indexer idle for up to 2.6 s.
Until a page has been timed, one copy from each indexer may still be under way, so a link must carry that many pages within a query's timeout: 0.7 Mbit/s for five indexers and 30 s.

## Tests

Both tests in `PagesOnASlowLinkTest` are the simulated cases. `PageWindowsTest` has four lying indexers at several paces, long polls and lost replies.
`PageThrottleTest` and `JournalRecoveryTest.aPageThatTimesOutBehindOthersDoesNotEndTheRecovery` cover the journal.

The ordeal `narrow_link` was run again, and **still failed**: 5 of 45 reads got no answer, where 23 had not. What remains is [B383](B383-reads-behind-results-on-a-narrow-link.md).

## Attempts to break it

Four of five indexers answered probes and swallowed every page. A reader still got each of 160 pages within 4 s (`PageWindowsTest.liarsThatAnswerOnlyProbesDoNotHoldUpAReader`). That was on a fast link only.

An old total did make long pages count as short: see [B451](B451-an-old-total-makes-pages-short.md).
