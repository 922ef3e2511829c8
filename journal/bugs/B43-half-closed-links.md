# B43. Members that hung up full connections froze a node

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

Fourteen members filled 63 connections each and closed them together. The node ran out of direct memory, and its main loop did not answer for 185 s.

## Cause

Once a peer has hung up, Netty reads its socket to the end, whether or not the link is waiting for its turn. `Link` queued those buffers without charging any quota.

## Fix

Every buffer that waits is charged to its sender's 16 MiB, and the link is dropped when that is full. The limit of 96 MiB for all peers is applied as the buffers arrive, and no longer only after the whole round of sockets.

## Cost

A member that floods on nearly all its 64 connections at once can now lose some of them.

## Tests

`HalfClosedLinksTest`, which fails without the fix. The original attack was run again on a real orderer that the quorum needed: it dropped the greediest links, logged no lack of memory, and transfers settled straight afterwards.

## Attempts to break it

Bytes that came before the end of a handshake were still charged to nobody: [B147](B147-stranger-floods-a-handshake.md). By reading, an honest node cannot lose its link to the new charge: its send queue holds at most 8 MiB,
its unfinished frame 4 MiB, and one turn reads 256 KiB. A member whose own clients leave 16 MiB unread can, as it could before.
