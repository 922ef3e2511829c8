# Checkpoints and snapshots

## Problem

Two million accounts are 164 MB. A restart should replay only seconds, and a wiped executor should get one sealed height
from peers that do not stop for it. A third of those peers may lie or stall, and any of them may pose as a learner.

One measurement decided most of this. In 5 s at 40,000 skewed transfers a second, about 130,000 accounts change (6%), and
they fall in **all 489** pages of 4,096 accounts. Whatever works by changed pages copies everything, every time.

## Checkpoints

| Option | Written for each checkpoint, from those counts |
|---|---|
| Everything, or every changed page | 88 MB of balances and entry heads |
| A database key for each changed account | 130,000 keys, and their compaction |
| Changed accounts packed together, and now and then everything | 5.7 MB, then a long pause |
| **Changed accounts, plus half as many from a sweep round the rest** | 8.6 MB, always |

When the sweep comes round, all that is older than its start is deleted. There is one format, and no separate compaction.
Copying the accounts out paused the executor's thread for 17 to 45 ms in four samples, and for 165 ms in two more, on a
machine with several times more runnable threads than cores. Loading hashes the accounts again and compares the root.

## Serving one height while running on

| Option | Why not |
|---|---|
| Copy pages on write, at heights that all agree on | a whole copy each time, learner or not, and a wait for the next such height |
| Pin a height when a learner asks | four liars pin four copies |
| Each chunk at its own height | blocks cannot be replayed on a mixture |
| **Keep what each block overwrote, and wind a page back on request** | |

The undo log grows by 2.3 MB a second at that load (measured), so its 192 MB reach back about 80 s, and much further at
ordinary rates. Any recent sealed height will do. A peer at first kept nothing for a learner between requests. It now also
[pins the height on disk](bugs/B31-flooded-snapshot.md), since members can make the log reach back only 10 s.

## Taking one

The learner writes each checked chunk straight to disk, beside its old checkpoint. When it has the accounts and the whole
id window, one write swaps the checkpoint, and it starts as after any restart. So there is one way to build a ledger, memory
is bounded, and a crash part way loses only the download. The price is reading it all back: about 6 of the 16 s below.

Old records are fetched backwards. Appending them to the earlier frontier that the peer offers must give the frontier that
we already trust, so they need no paths. Each record then vouches for its block's results.

Falling back to replay needs no decision, because replay is what the node does unless a snapshot is arriving. After one
failed snapshot it does both at once, so that an offer which nobody honours cannot stall it twice. If no executor holds some
old results any more, nodes take turns to replay from height 0, each only while n−f others keep up.

Measured once, with four real processes on one loaded machine, 2 million accounts and 12 million ids in the window. The
peers' disks were filled beforehand and the chain stood still, so this leaves out the blocks to replay afterwards.

| | Until `ready`, polled every 2 s | CPU | Peak memory |
|---|---|---|---|
| Restart from a checkpoint | 13 s for the last of three | 12 s | 2.3 GB |
| Wiped: 848 MB from three peers | 16 s | 29 s, and 5 s on each peer | 2.3 GB |

In a `bench` of the small network at 3,000 a second, with 200,000 accounts and one of the three peers lying, a wiped
executor blamed the liar and was ready 4.3 s after it began to listen.

## Limits

The first request must reach a peer before its undo log has passed the height, and the peer then pins it.
A snapshot that is interrupted starts again; older results resume where they stopped. A snapshot carries
only balances and entry heads onto disk, so an operation that opens an account or changes a key will have to widen that.
