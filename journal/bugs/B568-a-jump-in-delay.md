# B568: the chain stops for over 30 s after a jump in delay

Found by a tester of the bound's fixes, on real processes.

## How it showed

Thirteen orderers were idle when every message between nodes began to take 3.5 s. Nothing became final for 34 s. Once the last seal was 30 s old, reads got 503 `unanswered` for about 10 s, while an orderer said `ready`.
No answer was wrong, and the network recovered by itself. With a payment waiting, the gap was 19 s and no read failed. In the simulator a waiting batch is not enough: the gap is still 40 s.

These are the gaps in the simulator, with 31 orderers.

| Every message takes | Idle | With a batch waiting |
|---|---:|---:|
| 200 ms | 27 s | 6 s |
| 1 s | 47 s | 20 s |
| 3.9 s | not run | 69 s |

## Cause

The deadline may stretch only after echoes have shown that peers are late, and echoes are sent only once `FailedTurns` has f + 1 failures that share no suspect.
An idle chain's blocks are notarized late, so each failure has two suspects, and 2f + 1 turns are needed. Each of them takes a message's delay, and waits for the idle second too.

## Fix

When a view is notarized after its deadline, or is still open 2δ after it, an orderer times how soon more than f peers answer an echo (`EchoRounds`). One of those is honest, and f honest others are no quicker.
While that time exceeds the deadline that the turns give, the deadline is 15/8 of it, and one round follows another. The first quick round ends that. Rounds begin at least 3δ apart.

With 31 idle orderers the longest gap is now 1.8 s at 200 ms, 7 s at 1 s, and 25 s at 3.9 s. With thirteen at 3.5 s it is 22 s.

## Cost

No message or format changed. A lying leader can make each orderer send a round of echoes for each view that it spoils. A delay that most links do not have still takes the old way.
If the round after a slow one is lost, the long deadline stays until the first turn that ends ten seconds later, or is overdue. That was [B635](B635-a-lost-round-of-echoes.md), and is fixed.

## Tests

`DelayJumpTest` has these cases. The one with thirteen orderers and 3.5 s was seen to fail before the fix. Two more cases have liars that send no echoes, and a view that cannot end.

## Attempts to break it

A second developer read it. It changes only when a node gives up on a view, and no rule of voting. Liars alone cannot stretch the deadline: the honest peers end a round within 2δ without them, and only one over 3δ counts.
A view that could not end began a new round at every step, so rounds now have a pause between them.

Liars that answer at once, with one honest peer that is near, can keep a round short, and so bring back the old gap.

On real processes, with four orderers and 3.1 s on every link, a transfer was saved, and so was one after the delay had ended. The gap between blocks was not measured there.

A tester on real processes then found [B635](B635-a-lost-round-of-echoes.md).
