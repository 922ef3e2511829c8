# B30. One old offer made a wiped executor replay all history

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A liar offered a true seal from near genesis while the honest offers were late. The learner took that snapshot, and never took another: 60 s to be `ready` with 16 minutes of history, against 3.6 s.

## Cause

After a snapshot the node tolerated twice its lag before taking another. That counted the age of the offer as if it were the time of the download.

## Fix

The grace is at most twice the blocks that the chain can have gained during the download, at one a tick. The node's own steady clock measures that, since a peer can understate the tip.

## Cost

None. A node that was given an old snapshot downloads a second one.

## Tests

`StaleOfferTest`, which is also the original case. It fails without the fix.

## Attempts to break it

By reading only, and none succeeded. Slow liars can lengthen a download, but the grace is still at most twice the blocks of that time.
