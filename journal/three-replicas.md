# Three replicas in one lane

The bound on the wait allowed a member two processes, and a bank wants three gateways. It matters only while the member's disperser
is no use, since each process then cuts its own batches in the one lane.

## What limits them

A holder takes 12 thin batches a second from a lane, and two processes cut 10. That looked like the only limit, and it is not. An orderer takes a
lane with over eight waiting batches for a flood. While liars fill every block, such a lane never recovers ([B640](bugs/B640-two-processes-behind-full-blocks.md)).

Each option ran in `ScatteredJunkTest`'s attack for 10 s of simulated time, with one seed. The figures are the longest time from a cut to its final block.

| | 20 ms links | 45 ms links |
|---|---:|---:|
| Two processes, as before | 1.0 s | 1.1 s |
| Three, every fourth tick, as before | 1.3 s | 12.4 s |
| Three, every second tick, with a quota of 18 | 15.2 s | 15.4 s |
| Three, every third tick | 14.5 s | 14.7 s |
| Every second tick, and a flood begins at 12 batches | 11.6 s | 8.4 s |
| The same at 14 | 1.6 s | 9.0 s |
| The same at 16 | 1.7 s | 2.9 s |
| Every fourth tick, slowing down twice as soon | 1.0 s | 8.7 s |
| The same, three times as soon | 1.1 to 1.4 s | 1.4 to 8.6 s |
| **Every fourth tick, with two batches under way each** | 1.0 to 1.5 s | 1.5 to 1.8 s |

A higher threshold also lets more liars pass for honest: at 14, two processes waited 1.6 s. Slowing down sooner looked like a fix in the first two runs, and then failed
when the replicas cut in the same tick. Only a limit on the batches under way rules the flood out. It yields after two receipt deadlines, because a batch
that holds a transaction with no result stays under way until it expires.

## What it costs

The bound for three has two more ticks, for the cut. No node changes, and liars gain no quota. Holding a batch back moves some waiting to before the cut, which the table
does not show: from one cut to the next one's final block took 1.4 to 2.3 s, against 1.3 to 1.4 s for two processes. So under this attack three replicas exceed the bound,
by more than two do, and that stays part of B640. Without an attack, `OwnLaneTest` holds three to 550 ms in the simulator, where two get 350.
