# B8: a liar's true history left a refilled orderer unable to serve the chain

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A liar answered a wiped orderer with 36,000 true blocks under one finalization. The orderer stored them and said `ready`, but could not serve the
first of them. After every honest orderer had been wiped in turn, none could.

## Cause

An orderer keeps only the finalizations that it is sent, so a peer decided how far apart they lay. It could serve a block only within 20,000 headers of
one. Its scrubber took the same silence for the end of a pass.

## Fix

The fix of [B9](B9-long-run-unserved.md): an orderer can serve and prove every block that it holds from any finalization above it, and its head always
has one. So it no longer matters which finalizations a peer leaves out, and `ready` again means that the chain can be read from this node alone.

## Cost

None beyond B9's. An orderer that was refilled by a liar still keeps few finalizations, so a reader that has only that orderer must walk.

## Tests

`RefillFromALiarTest` wipes each honest orderer in turn beside such a liar. A follower must then verify the whole chain from each of them alone. It failed before the fix.

## Attempts to break it

A second reader looked for a finalization that a liar could have stored inside a gap, where it would hide the ones above it. A segment fills only the highest gap, and has a finalization at or above its top, so there is none.
This was by reading alone.
