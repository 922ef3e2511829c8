# B595: an earlier build, with another layout of ids, could pay on a new ledger

Found by the developer of [B570](B570-two-layouts-of-ids.md), by reading.

## How it showed

A gateway of `3051ce88` with a journal of its own could connect to a ledger of this build. The member's other journals of files could not find its payments, so a file that was sent again after an upgrade could pay twice.

## Cause

B570 raised the formats of disks and journals, but links named only the protocol's version, which had not changed.

## Fix

The name that both ends of a link must agree on now has a revision too, `granary/2.1/NETWORK`. Nothing that is signed or hashed has changed.

## Cost

Nodes and clients of earlier builds cannot connect to this one's, so all must be upgraded together. Such a client reports that the nodes did not name its network. No release has those builds.

## Tests

`LinkCredentialTest.aBuildWithEarlierLayoutsOfIdsIsNotEvenChallenged`. It failed without the fix. On real processes, `3051ce88` now gets no link to a new ledger.

## Attempts to break it

A tester only read this entry.
