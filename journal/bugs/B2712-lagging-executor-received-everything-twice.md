# B2712: an executor that had fallen behind on a busy link never caught up

Fixed. Copies of blocks could still fill a very thin link, which is [B2750](B2750-blocks-fetched-many-times-on-a-thin-link.md). Found in the simulator, by a model. It broke P11.

## How it showed

An executor was paused for 3 s, while the load took four fifths of its link. Its lag then grew from 33 blocks to 93 in 20 s. After a pause of 30 s it took a snapshot every minute, and fell behind again each time.

## Causes

Each of these made the link carry a batch twice, and each kept the executor behind by itself.

1. It evicted the oldest forwarded pieces, which it needed next, and fetched every batch while the holders went on forwarding.
2. With a small lag, forwarded pieces waited in the link's queue until their blocks had come, and were fetched as well.
3. Its own requests could fill a thin link for more than 2 s, which was the longest timeout. It then repeated them all.

## Fix

An executor that is behind keeps its oldest pieces. It sends `PauseForwarding` to each holder whose pieces find no room, or all come too late. A backlog has its own fetcher, whose timeout follows the holders' answers up to 10 s.
[The journal](../executor-start.md#catching-up-on-a-busy-link) has the designs and the runs.

The message exists from version 3 of the protocol on. A ledger that is still on version 2 gets the other changes, which do not end the first two causes.

## Tests

`LaggingExecutorTest` has one link for the first cause and one for the third. In the same scenarios the old code ended 21 and over 130 blocks behind. `ForwardedPiecesTest` checks which pieces are kept, and `LateForwardersTest` which holders count as late.
