# B61. A new client that was shown an old seal paid its deadline twice

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A new client's disperser censored it, and its own executor showed it one true seal that was 10 s old. Its first transfer took 1,551 ms in the simulator, where one deadline and the own lane take at most 1,125.

## Cause

The client took that seal's time for the ledger's, and dropped its own copy as too early. An honest seal came a moment later, but a copy that had ended was replaced only at the parcel's next deadline.
A retry with an older id was not too early. Its batch was dated by the old seal, and expired before or on its way to a block, with the same result.

## Fix

A copy that was too early is replaced as soon as the ledger's time allows it, and one that has expired is replaced at once. When its first receipt is late, a client whose seals are more than half a batch's lifetime behind its own clock
gives the quorum of executors two delay bounds to show a newer one, before it makes the copy.

## Cost

A client whose clock is over 15 s ahead makes its first late copy 100 ms later, once in its life. A client with no link to its disperser makes a copy before anything is late.
If an old seal has dated that one, finding that it has expired takes up to two ticks beyond the deadline.

## Tests

`OldSealTest` has the original case, retries under seals of 14 to 60 s, and a client without a disperser. Five of its twelve cases fail without the fix, each with 1,551 ms.

## Attempts to break it

Only by reading, which found nothing. The wait for a fresh seal is set once, so a liar cannot renew it.

Later, in the simulator, four liars each showed three old seals in turn, from the last 3 to 90 s, and the disperser censored. A retry and a new transfer took at most 1,051 ms.
