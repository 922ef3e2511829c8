# B296. Timed junk kept a follower from catching up

Found by a reviewer who was trying to break an earlier fix.

## How it showed

Ten orderers kept a follower's requests open. Just before each round of honest answers, two of them sent large detached segments with false finalizations. In the simulator the follower stayed at height 0 for 43 s, until the attack missed a beat.

## Cause

Since [B46](B46-unchecked-segments.md), one answer under check and one that waits crowd out every other large one. That uses up two of the liars' open requests.
After rejecting a detached segment the follower did not ask again, but waited for its timeout. It then asked up to eight more orderers, which gave the liars more than two requests back.

## Fix

The follower asks again at once after every rejection. It asks one source, so the liars run out of open requests within a few round trips.

## Cost

One request for each false detached segment.

## Tests

`CrowdedFollowerTest` fails without the fix for detached junk.

## Attempts to break it

Liars sent the same timed junk under a true finalization, which is not rejected, with and without a block at an anchor's height. The follower caught up within 10 s, since the end of a walk down the headers also asks again.
`CrowdedFollowerTest.norDoesJunkUnderATrueFinalization` keeps both cases. The chain there has 1,000 blocks. On a long one, by reading, liars can make that walk long once.
