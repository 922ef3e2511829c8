# B46. Unchecked segments filled a repairing storage node's heap

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

Ten orderers left a storage node's requests open, and answered with 4 MiB of junk each while it held its follower for a long repair. That decodes to 270 MB. Beside twenty lying holders, a node with 384 MiB died in two runs of five.

## Cause

`ChainFollower` kept one decoded answer for each orderer that it had asked, and checked none while it was held.

## Fix

A follower that is held keeps one answer. One that runs checks one answer at a time, and lets one large answer wait, or a small one from each orderer (`UncheckedSegments`). Size is reckoned as decoded. So ten liars can make it hold about 60 MB for
the length of a check, and 28 MB while it is held.

## Cost

While a follower catches up, two liars that time their junk can have an honest answer dropped. It then asks again, at once when the junk is rejected. Each liar can do so once for each time that it is asked.

## Tests

`HeldFollowerTest` fails without the fix, both for a follower that is held and for large answers that come together.
The original attack was run once more on a real node with 384 MiB, which finished its repair and became `ready`. It had survived some runs before the fix too, and its live heap was not measured.

## Attempts to break it

Junk that was timed against every honest answer kept a follower at height 0 for 43 s, which is [B296](B296-crowded-follower.md): the follower did not ask again at once if the junk was detached.
A second reader found `HeldFollowerTest` as strict as before. Its first case lost only its mark.
