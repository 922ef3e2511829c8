# B675: the simulator took a late check of a forwarded bad piece for an unjust blame

Found by a tester of the last fixes, in a sweep of the simulator.

## How it showed

`./granary sim --seed 7100041 --size mixed` failed at 12,855 ms: `execution:1 blames honest storage:5 for bad-piece`.

## Cause

The checker was wrong, and the blame was true. An observer verified every piece that was forwarded to execution:1 from 9,500 ms on.

| Time, ms | Event |
|---|---|
| 9,588 | storage:5 begins to lie. |
| 9,965 and 10,355 | execution:1 receives its pieces of the batches `8cac4a` and `256527`. Both fail their Merkle check, and no other piece does. A partition leaves each batch with two of the three pieces that it needs. |
| 12,333 | storage:5 is honest again. |
| 12,854 | After the partition, it forwards the true pieces. `ForwardedPieces` keeps a holder's first. |
| 12,855 | storage:4 forwards the third piece of each batch. The executor checks them, and blames storage:5. |

`PastLies` allowed a blame for 2 s after any message from a liar, and 2.5 s had passed. A forwarded piece may wait for any time.

## Fix

A seat that was given back may be blamed for a bad piece only if this accuser, in its present life, received one that the seat sent while it lied. `BadPieces` counts them, and each explains one blame.
A forwarded piece, or its false header, explains it at any time. A piece in an answer or a `Store` still explains it only for 2 s.

## Cost

None to the ledger, which is unchanged. The simulator keeps each batch's header, and verifies the pieces that liars deliver.

## Tests

The seed is in `failed-seeds-with-trading.csv`, because the older list runs without moving liars. `BadPiecesTest` is the lasting test. Five of its six cases fail under the old rule, and the sixth guards the 2 s that remain.

## Attempts to break it

`BadPiecesTest` tries a second blame, another accuser, another fault, a sound piece, a bad piece that was sent after the lying, and a late blame for an answer. Each is caught.
A blame names no message, so a forwarded bad piece that is never checked can still hide one unjust blame. Nobody else has tried to break the rule.
