# B2750: on a very thin link, a lagging executor receives blocks many times

Open. Found in the simulator, by a model, after the fix of [B2712](B2712-lagging-executor-received-everything-twice.md). It costs time, and no answer is wrong.

## How it shows

At 31/60/13 with 7,500 transfers a second and 40 ms between nodes, one executor's link carries 56 Mbit/s, of which the load takes about four fifths. Without a fault it keeps up.
After a pause of 10 s its lag stays between 100 and 130 blocks. It receives 12 to 19 MB of `Blocks` in every 5 s, where the chain grows by 1.1 MB. Hardly any piece comes twice, and no transfer is late.

With 45,000 a second on 300 Mbit/s, it catches up.

## Likely cause

This has not been confirmed. The answers to its requests for blocks queue behind pieces, so it asks more peers, and each of them sends the whole stretch.
Every layer follows the chain with the same code, so a change there needs its own runs of the attacks.

## Test

`LaggingExecutorTest` shows it at 4/16/4, with 1,500 transfers a second on 12 Mbit/s. After a pause of 5 s the executor is 115 blocks behind 19 s later. Without the pause it keeps up.
