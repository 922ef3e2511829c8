# The onset of a flood

## The problem

On one machine, nearly all transfers that six lying members made late were in the first seconds of their attack. Views stood still, and the averages showed idle cores.
We had guessed that something waited by rule. So we ran all 104 nodes on 20 to 24 shared cores at 5,000 transfers a second, and had each orderer log every step of every view, with its loop's CPU time.
Every node also logged its loop's stack whenever that had been busy for over 100 ms.

**The guess was wrong.** The machine was full for those seconds, and four things fed one another.

1. Each liar filled its 64 places at every holder at once. That is 490 MB of pieces in three seconds, as much as 100,000 transfers a second bring.
2. The liars send to a bare quorum, so most holders lacked a piece of every block. **Each then verified the block's whole certificate,** up to 550 signatures one by one, on its loop. That was the holders' largest item.
3. An orderer's loop got a twentieth of a core. A leader needs about 50 ms: 12 to choose, 6 for signatures, and 25 or more for other work while its vote was being synced. So blocks left after 1 to 2 s.
   Every one was notarized, but too late for a deadline of 300 ms, so nothing became final. The deadline needed eleven such turns to stretch.
4. The last block before the stall was usually empty. Clients took the silence after it for an idle ledger that had dropped their parcels, and all went to their own lanes. That put 600 thin batches in the pool, of which a block holds 50.

## The changes

| Change | Why it is safe |
|---|---|
| Beyond a block's weight and what it has lately had ordered, a member's lane gets in only at its reserved rate, while other lanes send | One client never has more in flight, and the reservation always gets through |
| A gap in a large certificate is queued with its own signatures, which are checked when it is fetched | No piece is waited for unchecked. A holder that is named as a signer still checks all at once |
| A node's own events keep the loop for as long as they waited for it | They had one millisecond in each round, so a sync's end waited several rounds |
| On a crowded machine, a silence is no proof that the ledger is idle | An idle block shows that within a second |
| On a crowded machine a leader gets six times the voter's own slowest recent sync, up to 1.5 s | A voter whose own steps are that slow is outside the bound's premise already |
| A leader prices nothing, and takes no step for an acknowledgement, until its block has left | No vote depends on either |

At first the limit held even when no other lane sent. That slowed a lone member for nobody's good, and kept `HoardTest` from gathering its hoard. All timed runs had that first form, and other lanes that sent.

## What they gave

These are single runs on a machine that others shared, each with the changes of the rows above it. The first three had 20 cores, and the others 24. The liars began 5 s into a load of 16 or 20 s.

| | Late in a million | Longest wait, s | Transfers in own lanes |
|---|---:|---:|---:|
| `dae879ecd` | 746,769 | 10.8 | |
| The intake, and the loop's turns | 742,274 | 14.9 | |
| Gaps checked later | 752,744 | 16.5 | |
| The same on 24 cores | 678,812 | 12.5 | 33,063 |
| That, with orderers at the executors' priority (not kept) | 695,227 | 9.7 | 22,670 |
| The clients' silence, and the deadline | 417,341; 350,067 | 4.7; 5.5 | 39; 666 |
| That, with orderers at the executors' priority (not kept) | 587,833 | 8.4 | 734 |

**The first three changes showed no gain by themselves,** although the whole certificates left the holders' stacks. Once the members had gone to their own lanes, those took all that was freed.
We did not run the clients' change and the deadline apart. A step from 8,000 to 24,000 a second, with all six changes, had a worst p99 of 893 ms and no failed view. [The figures of a quiet machine](where-the-time-goes.md) are elsewhere.

## What they cost

Three [simulated attacks](withheld-batches.md#the-kept-attacks) were one to two seconds longer after these changes, on seed 6311. We played two of them on each commit. The first five changes moved neither by more than 60 ms.
The rise came with the last, and in `withhold-and-dawdle` with its smallest part: that a leader who has proposed takes no step for an acknowledgement. So we played that attack on two more seeds.

| Longest wait, ms; late in a million | Seed 6311 | 6312 | 6313 |
|---|---|---|---|
| The leader takes that step | 2,601; 30,725 | 2,652; 52,618 | 2,320; 5,674 |
| It does not (kept) | 3,489; 70,756 | 2,383; 28,046 | 2,500; 13,350 |

One seed is better and two are worse. We know no way in which the step could help, so we take this for the scatter of a changed schedule. **Three seeds do not prove that.**

## Options that were not built

| Option | Verdict |
|---|---|
| Start every lane's window at four seconds of its reservation | Rejected on paper. Holders would take different batches of an honest backlog, and none might get a quorum |
| Verify in batches on all holders | It costs each a second of warm-up, either at every restart or just when a flood begins |
| Check a gap only once its repair has failed | It saves the last 41 signatures, but needs a way to end one fetch of a wave |
| Read more slowly from a member whose pieces are deferred | It would save about a core under this flood, and delay that member's parcels too |
