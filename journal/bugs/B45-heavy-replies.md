# B45: one executor's replies ran a client out of memory, and any member's frame stalled a node

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

An executor answered one read with forty frames of 4 MiB, each of which decodes to 80 MB, and a gateway ended with `OutOfMemoryError`. In a
unit test the client held 274 such replies. The same frame from any member stopped a storage node's main thread for 218 to 542 ms.

## Cause

`ResponseVerifier` weighed a waiting reply by its hashes, so a leaf counted the same whatever its size, and a statement's page counted for nothing. There was no
bound for all executors together. `VerifiedReader` queued any number of replies to one request. And the links decoded every frame before
anybody looked at its kind.

## Fix

- `Direction` says between which kinds of peer each message of no fixed size travels. The links drop any other, and blame its sender, before its layouts are decoded.
- `VerifiedReader` takes one reply for each request, and bans at once the sender of one that has not the form of an answer.
- Replies that wait for their check count by their `DecodedSize`: 20 MiB for each executor and 100 MiB for all, so four cannot crowd out a fifth.
  A reply of any size is checked if it need not wait.

The TypeScript client already reads one reply of a bounded length for each request, and queues none.

## Cost

A client that checks more slowly than results come drops them sooner, and must ask again. A client still decodes each frame of an executor's
`Found` or `Feed`, which takes it about 70 ms and 120 MB of garbage at worst. One such reply is held while it is checked.

## Tests

`QueuedRepliesTest`, `WaitingChecksTest`, `DirectionTest`, and `LinksTest.aMembersFrameOfAKindThatOnlyNodesSendIsDropped`.

Both original cases were run again on real processes. The gateway lived and banned the liar. The member's frame paused the storage node for 11 to 25 ms, which is less than a `Submit` of that size.

## Attempts to break it

One executor's unrequested frames, which the client still decoded, cut its reads to a twentieth. That is [B280](B280-unwanted-frames.md).

`Direction` was compared with the senders of its restricted kinds in the code, and with every kind of message that an honest peer sent in the simulator's client scenarios: 50 combinations of kind, sender and receiver. It drops none of them.
