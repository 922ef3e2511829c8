# Lanes: a wait with a bound

[The result](../docs/bounded-wait.md) is described elsewhere. This is how it was reached. Figures are ours and from single runs, unless they are
marked as given. "Simulated" means `sim --load 15000 --links 40:500 --sites 3 --loss 0.1`, with [its model of links and work](simulated-costs.md).

## The problem

Given, from 62980ae on three sites at 15,000 a second: a worst p99 of 0.7 s with no fault, 8.9 s when the dispersers withheld, 17.5 s when they
flooded, 21.6 s when two honest machines slowed gradually, and 90 and 195 s after a power loss.

All had one cause. A client gave its transfers to a disperser that it could not see into, and had to guess when that one had failed. A late guess
was a long wait. An early one was a second copy, which slowed everybody and brought on more guesses. Thirty-five constants tuned the guess
([failover](failover.md)), and others did the same for [leaders](leader-timers.md) and for [storage's budgets](batch-budget.md). A liar can read constants.

The simulator could not show any of this, so it first got bandwidth, slow start and a cost for work. It then reproduced the power loss, at 60 to
105 s. It understated the gradual slowing and the throttled dispersers, so each design was also run on real machines.

## The key cost: a batch

If each member can disperse for itself, it depends on nobody. But that is 45 lanes, and a batch cost the network about 110 ms of CPU (given), mostly
for its own certificate. At five batches a second each, that would be 25 cores before any transfer.

So a holder now syncs and signs once a tick for all lanes, and a block has one certificate for all its batches. Signatures then cost the same at 90
batches a second as at 225. What remains for each batch is 60 messages and 60 small writes.

## Both sides of the trade-off

Either every member always uses its own lane, or a few shared dispersers make fat batches and the lanes are a fall-back. Both are built, from one
`Disperser`, and genesis chooses: `--dispersers 0` or `--dispersers 9`.

| One machine, 40,000/s, shared signatures | The old design | 9 shared dispersers | Own lanes |
|---|---:|---:|---:|
| Batches a second | 40 | 90 | 226 |
| Median, ms | 132 | 195 | 292 |
| Worst p99, ms | 223 | 515 | 543 |
| CPU-seconds a million | 396 | 482 | 518 |
| What a member uploads | its transfers | its transfers | three times as much |
| What a lying disperser costs | up to 17.5 s (given) | one deadline of 700 ms, once in 30 s | nothing |

**We chose nine shared dispersers as the standard,** because the requirement has storage nodes do the coding, the usual wait is shorter, and a member on a
thin link sends a third as much. It is closer than we expected: own lanes cost only 7% more CPU, and 100 ms. A consortium that cares only for the worst
case should set `--dispersers 0`, and take 700 ms off the bound. A disperser for each member, `--dispersers 45`, has the faults of both: in its one run all members
fell back during the warm-up, and stayed there.

**What it costs when all is well.** Timed alternately, three runs each, at 25,000 a second on an AVX2 machine:

| | 62980ae | fb737b3 |
|---|---:|---:|
| Median, ms | 152 / 147 / 148 | 206 / 214 / 207 |
| Worst p99, ms | 242 / 273 / 225 | 346 / 633 / 390 |
| CPU-seconds a million | 724 / 655 / 667 | 837 / 840 / 808 |

The tick adds about 60 ms on one machine, where the old design cut and signed at once. Over three sites it is the faster of the two, 323 ms against 490
(given), because acknowledgements go straight to the orderers and votes straight to all. At 40,000 a second that AVX2 machine is overloaded, and
there the new design is much worse: a worst p99 of 18 to 30 s at 94a9de6, against 4.3 s.

## Where we left the proposal

| Proposed | Built | Why |
|---|---|---|
| The client's deadline is missed only when a later sealed block lacks the transfer | A plain timer | It needs no executor's word, and is simpler. An outage does send every member to its own lane, but each makes only one copy: 1.0 to 1.03 times the transfers' bytes were dispersed in the outages |
| The spare is never stored | A shallow store of it | Ledger time may run ahead of the clock. A leader that dated its block ahead would use up the next blocks' spare |
| δ grows when more than f leaders fail in a lap | The deadline follows the (f + 1)th slowest turn, and doubles after more than f failures in a row | Counting failures grew it too slowly, and left gaps of half a minute |
| (Not proposed) | Votes go to all, and [the collector](vote-collection.md) is gone | A collector is one more seat that a liar can take, and one more timer. It costs about a core on one machine |

## What went wrong on the way

1. **The leader took 190 ms to build a certificate,** which was longer than its deadline. The first `CertificateBuilder` searched too much.
2. **A full certificate missed the deadline for ever.** It had 87 to 90 kB, and a leader's connections have been idle since its last turn, so it
   needed three flights of slow start. Each next leader proposed as much again, and the ledger stood for 24 to 35 s. We guessed that 46 kB would
   need two flights; it needs three. An acknowledgement now names at most 27 batches, which keeps a block to about 40 kB. A block that is notarized late is
   also followed at once by a small one, which makes it final.
3. **Padded acknowledgements starved honest lanes.** Lying holders and members made their batches dear to certify, and took the room. Equal shares of
   weight did not help, nor did doubling the shares. It took two rules: batches that the chosen acknowledgements already cover are added at almost no
   cost, and a lane is charged for the certificate bytes that it causes. `stretched-deadline.csv` went from 6 to 9 s to 2.1 to 2.5, simulated.
4. **The deadline.** Following the median turn made no difference. 175 and 200 ms helped some attacks and made ten silent leaders dearer. It stayed 150.
5. **44% of batches had no head start** at the executors when exactly the 20 needed pieces were forwarded. It is now 24.
6. **Voters refused honest blocks** that drew on the spare. [The search](attack-search.md) found it.
7. **We blamed the protocol for clocks.** The test machines were up to 84 ms apart, so their ticks were too. Set the clocks, or pay up to a tick a step.
8. **After an outage, executors drowned their own links.** With `--links 40:200` and 30 s without a quorum, the ledger saved 6,000 to 8,000 a second
   of the 15,000 offered, for as long as the load lasted. The fetcher's patience was at most 400 ms. Pieces that were merely queued on the executor's link looked withheld, so it asked
   every holder, and then again: about 200 requests a batch, where 20 would do. Patience is now three times the median holder's latest answer, which a third
   of them cannot move. The backlog is then gone in 35 s. That also ended the attack of holders that serve ever later: 1.1 s to 0.5 s, simulated. This fetcher was older than
   the lanes. We had looked only at the client's copies for the cause of the hangover, and ran this row last.

## The worst attack known against it

Nothing found gives a wrong answer or a wait that grows without end, but **two seconds does not hold against everything.** The attacks that do best combine
a run of bad leaders with lanes that make certificates dear. Each bad leader costs 175 ms, a backlog forms, and 40 kB blocks clear it only a little faster than it
forms. [The search](attack-search.md#the-second-search) has them. [Performance](../docs/performance.md) has every row, and these are left:

- [What was tried against each remaining miss](remaining-waits.md) has its own page.
- With ten slow leaders, one slow honest turn stretches the deadline for all ten, to between 200 and 280 ms on three sites.
- A lying leader can bill a certificate's padding to an honest lane ([the fourth review](bugs/fourth-review.md)).
- The client's window never shrinks below its reservation. If the ledger can do less than genesis reserves, queues grow to that depth.
- Aggregate signatures would make a certificate small whatever liars do, and remove the second and third failures above at the root. We would try that next.
