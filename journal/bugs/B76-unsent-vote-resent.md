# B76. A fenced orderer sent a stored vote that contradicted one that it had sent

Found by a developer, while fixing another bug.

## How it showed

A new test of [the vote mark](B7-old-disk-fork.md) found it. An orderer synced a vote, and crashed before it left. Its disk was copied, and an older copy was restored,
on which it voted for another block of that view. Then the first copy was restored. The orderer took a fence, and still sent the first vote.

## Cause

The fence forbade only signing. Votes that were found on the disk were sent again, whatever their view.

## Fix

No vote at or below the fence is sent.

## Cost

A fenced orderer no longer repeats its votes from before the fence. It counts as faulty in those views anyway.

## Tests

`VoteMarkTest.copyFromAnotherHistoryOfTheDiskIsNoticed` failed with "voted both" without the fix.

## Attempts to break it

A second reader looked for another way out for a stored vote. Every resending goes through `VoteSigner.storedFrom`, and sends nothing while the signer is closed. No view needs a withheld vote, since a
node's own fence is reached by a quorum without it, and a joint recovery's fence is a view that has already ended. This was by reading alone.
