# One signature for a whole backlog: built, and not kept

## The problem

A block costs 3.9 kB for each tick of backlog: 1.2 kB of headers, and 40 more signatures. After three stalled views it has 19 kB, and on TCP links that losses have aged it then misses its deadline.

## The design

Commit `4be93fa6` has it. The next leader asks every holder for one signature on a list of up to 128 waiting batches, in which the lanes take turns. A holder signs those that it has acknowledged and still holds, and names the places that it left out.
The leader uses the list that saves most room, and the ordinary acknowledgements for the rest. From version 3 a certificate's group could have 128 names and not 27.

Two other ways were rejected on paper. A holder cannot by itself make each acknowledgement cover its backlog, since it hears of blocks half a second late and would always take itself to have one. Lists of 27 would save only half as much.

**A wrong guess** was that a list asked for when the previous view begins would do. That view's block takes just the oldest batches, so most lists were stale by their leader's turn. The last version asks again for what the proposal leaves.

## What it did

Each pair is one simulated run at 31/60/13 and 15,000 transfers a second, with seed 1. The attacks ran over three sites with 40 ms and 0.1% loss. The rows are of different commits, since other work went on.

| Late in a million; longest wait, ms | Without | With |
|---|---|---|
| `ten-leaders-in-a-row`, aged links, first version | 469,559; 4,683 | 367,061; 4,474 |
| The same on young links | 22,175; 2,176 | 42,390; 2,256 |
| Aged links, last version, once large proposals went as coded pieces | 12,042; 2,160 | **1,069; 2,046** |
| `searched-hoard-and-stall`, last version | 40,350; 2,391 | **153,298; 4,725** |
| Six lying members on 22 cores, first version | 632,679; 5,794 | 753,876; 6,901 |
| The same, with a calm that outlasts late views | 583,229; 4,372 | 643,424; 5,378 |

Under the six liars on 24 cores, the last version's blocks had 128 signatures and not 165, but executors ran a tenth more transactions, and the median wait was 3.5 s and not 2.9.

## Why it lost

It helps against stalling leaders alone, and hurt in every run with floods or hoards. The likely reason is that scarce room in the certificate is also what slows junk down: a flooding lane may fill only a third, unless its signatures are already there.
That was not checked. A list that leaves out every lane that floods might keep the gain, but after a stall honest lanes count as flooding too.
