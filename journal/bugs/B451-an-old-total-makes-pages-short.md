# B451: an old total of a feed made long pages count as short

Found by a reviewer who was trying to break an earlier fix.

## How it showed

It was found by trying to break [B325](B325-copies-of-pages-fill-a-slow-link.md). In the simulator a client on 2 Mbit/s read an empty feed, and eleven seconds later asked for sixteen pages, which were full by then.
Its reads then waited up to 21 s, where a new client's wait 5 s.

## Cause

A short page needs no place in an indexer's window, and a page was judged by the last total that the client had seen, however long ago.

## Fix

A total makes a page short only for 2 s, or while its reader waits for news.

## Cost

After a pause, a reader that does not wait gets one page from each indexer in the first round trip, as a new reader does. Readers that wait for news while they are far behind still get their first copy outside the window.

## Tests

`PagesOnASlowLinkTest.aFeedThatWasEmptyAWhileAgoIsNotTakenToBeShort`, which fails without the fix.

## Attempts to break it

On real processes, a tester then tried many empty feeds on a slow link. The fix had caused [B554](B554-short-pages-queue-after-a-pause.md).
