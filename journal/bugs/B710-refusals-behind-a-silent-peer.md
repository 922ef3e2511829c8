# B710: one silent peer made each refusal cost a second of state sync

Found when a first replacement of `TwoSnapshotsTest` cut executors off with their links still up.

## How it showed

Eight executors needed a snapshot that only four peers could serve, and a fifth was silent. Every download was abandoned for lack of progress.

## Cause

`ChunkFetcher` asked the next peer at once only if no request for the chunk was open. With one open at the silent peer, it waited the hedge's second after each
refusal too. Seven refusals took longer than the simulator's limit on a stall, and half of a real node's.

## Fix

When a request ends, the next peer is asked at once.

## Cost

None. A peer that refuses still rests for half a second.

## Tests

`RefusingPeersTest` fails without the fix.

## Attempts to break it

None yet.
