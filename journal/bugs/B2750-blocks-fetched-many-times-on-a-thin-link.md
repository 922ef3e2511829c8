# B2750: on a very thin link, a lagging executor received blocks many times

Fixed. Found in the simulator, by a model, after the fix of [B2712](B2712-lagging-executor-received-everything-twice.md). It cost time, and no answer was wrong.

## How it showed

At 31/60/13 with 7,500 transfers a second and 40 ms between nodes, one executor's link carried 56 Mbit/s, of which the load took about four fifths. Without a fault it kept up.
After a pause of 10 s its lag stayed between 100 and 130 blocks. It received 12 to 19 MB of `Blocks` in every 5 s. Hardly any piece came twice, and no transfer was late.

## Cause

A trace of its requests showed two steps.

1. A peer's echo shortens the wait for the next block to 50 ms, and each silence asks up to eight more orderers. So in the first 620 ms after the pause the executor asked 30 of the 31, and seven peers. Each sent the whole stretch of 95 blocks, and those copies took 12 s to arrive.
2. The copies and the backlog's pieces kept the link's queue above 50 ms. So every later wait ended in silence too, and the executor sent over 100 requests a second, each for several blocks.

## Fix

An executor that is far behind has one request under way to the orderers, and one to its peers. It waits twice as long as the last answer took, from 100 ms to 2 s, and half as long again after each silence.
A slow source is replaced after each answer, so a liar cannot set the pace for long.

It is far behind if f + 1 peers have echoed more than 16 blocks beyond its log. It also is if its ledger is that far behind its log, until the lag is 4 blocks.
The second case counts only while n − f peers are echoing, since seals would otherwise wait for its echoes. Pacing lingers for up to 10 s while answers are slow.

Storage nodes and auditors are not paced. They ask one source, and have no sign that shortens their wait.

| Size; transfers a second; link; pause | Before | Now |
|---|---|---|
| 4/16/4; 1,500; 12 Mbit/s; 5 s | 115 blocks behind after 19 s | At the tip after 5 s, and 7 s with a second seed |
| 7/31/4; 3,500; 28 Mbit/s; 10 s | 65 behind after 20 s | At the tip after 14 s |
| 31/60/13; 7,500; 56 Mbit/s; 10 s | 72 behind after 14 s, and growing | At the tip after 14 s |

These are single runs. The first two were made before the lingering had its limit.

The wait under faults was compared once at full size, with ten orderers hiding blocks, three executors dead, and three more killed or paused by turns. The longest wait was 3,684 ms, against 3,687 before.
It came while five executors were away. Two runs without faults, one small and one at full size, have the same trace hashes as before.

## What did not work

- **Pacing in every follower, once more than f sources had answered a second late** (`6f04dcbe`). That mended 4/16/4. At full size the copies had all been asked for before the first late answer came, and the lag was 89 after 40 s.
- **Counting a peer as echoing only within 4 blocks of the log.** Echoes wait in the same queue as blocks, so pacing was off whenever it was needed.

## What remains

While an executor is paced, a silent source delays its next block by 100 ms or more, where it had three other sources before. That matters to clients only if its peers stop echoing meanwhile, and it notices that after 64 blocks.
With f of its peers not echoing, as when one of four executors is down, only a lagging log is paced, so the second step can still occur.

## Test

`LaggingExecutorTest` has the first row of the table, which failed before the fix.
