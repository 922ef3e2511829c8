# B554: after a pause, short pages of many feeds queued one behind another

Found by a tester of the fix for [B451](B451-an-old-total-makes-pages-short.md), which caused it, on real processes.

## How it showed

A gateway read thirty empty feeds at once, 3 s after it had last read them. With 0.15 s of delay each way that took 2.5 s. With 1.5 s, ten of the reads got 503 after 30 s.

## Cause

A page counts as long once its member's total is 2 s old. An indexer owes one long page at a time until a long one has been timed, and short replies are not timed. So each round trip brought one feed from each indexer.

## Fix

If a page finds no room, and counts as long only because the total is old, `FeedPageReader` renews the total. It asks for the page beyond the feed's end, which is surely short and proves the total.
If the feed is still short, its page then needs no place in a window.

Widening the window after a short reply would have been a guess about other feeds, and a few empty ones would have let full pages fill a slow link again.

## Cost

Such a page takes two round trips, where it took one before B451, and one more empty page for its member. A client's first look at feeds whose totals it has never seen still goes by the window, as [B325](B325-copies-of-pages-fill-a-slow-link.md) records.

## Tests

`PagesOnASlowLinkTest.feedsThatAreStillEmptyAfterAPauseDoNotQueue`, which fails without the fix. The tests of B325 and B451 are unchanged. The tester's run now took 0.9 s, and 6.2 s with all thirty answered.

## Attempts to break it

Only the author's, so far. The renewed total is verified like any page, so an indexer cannot make a long page short with a false one.
