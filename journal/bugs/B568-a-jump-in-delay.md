# B568: the chain stops for over 30 s after a jump in delay

Found by a tester of the bound's fixes, on real processes. This bug is open.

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

There is none yet. Echoes could be sent after the first failed turn.

## Cost

None.

## Tests

`DelayJumpTest` is expected to fail with thirteen idle orderers and 3.5 s. Its control has 200 ms.

## Attempts to break it

There is no fix to attack.
