# Limits that a long round turns into rates

## The problem

On one crowded machine the drill's bursts saved 23,000 to 27,000 a second of 40,000, with a sixth of the processors idle. The busiest member waited 18 s, and the others 3.
A transfer takes 1 to 2 s there, where the limits were sized for 0.4. By Little's law, whatever limits the weight under way also limits the rate.

| Limit | What it allows at four blocks a second, and a round of 1.5 s | Did it bind? |
|---|---|---|
| Execution's queue for shared lanes, 31,500 in all. It counts from the proposal to the ninth executor's report | 26,000 a second, if that takes 1.2 s | Yes |
| A shared lane with over eight batches that it has not earned room for is a flood, and gets a third of a certificate at most | A lane earns 11 kB a second. A ragged batch costs 1 to 2 kB, and a busy lane cuts five to ten a second | **Yes, most of all** |
| The gate: heavy members have 1,024 under way, and what the lane had ordered in 0.3 s | About 2,100 a second, where the busiest member sends 3,280 | Yes |
| A narrowed send window: 560 and 0.7 s of results, widening over 8 s | 700 a second, where the average member sends 890 | Yes, for 8 s after any backlog |
| A guest beyond its reservation is refused, and its own lane gets an eighth of the others' traffic | 3,300 a second, which is what the busiest member drained at | Yes, while its disperser was down |
| One shared lane's part of the queue, 7,000 | 5,800 a second, and a share of that eighth | Now and then |
| A block's weight, 16,384 | 65,000 a second | Only after a stall |
| A full certificate, about 40 ragged batches | 140,000 a second in full batches, but 32,000 in the thin ones of a light load | Only after a stall |
| A disperser's 32 batches | 21,000 a second for each lane | No |

## The changes

| Change | Where it applies |
|---|---|
| The spare's window and the shared one are twice as wide. Voters allow that once over f holders say that they work at half pace, and leaders use it once over 2f do. So liars cannot switch it on, or fail an honest block | Half pace, from version 3 |
| A shared lane is a flood only with more batches than an honest disperser has under way | A crowded leader |
| The gate credits what the lane had ordered in a whole measured round, while no batch is overdue. A batch is overdue two ticks later | A crowded disperser |
| While its disperser reports no backlog, a client's window widens in 1 s, and holds 2.1 s of results | Everywhere |
| On a busy ledger, the first disperser in a member's turn that is sending takes it beyond its reservation too. A flooder still has only one such lane | Everywhere |

## Results

These are single simulated runs of a step from 15,000 to 40,000 a second with Zipf traffic and a weight of 16. Every process is told that it is crowded, and has processors to spare.
Slow links, or random pauses, stand for the crowded machine. The network is 10/18/4, or 10/60/4 where room in the certificate matters. *Before* is `dae879ecd`.

| Late in a million; longest wait, s | Before | The gate and the send window | The wide windows alone | All three |
|---|---|---|---|---|
| A pipeline of 1.6 s: round trips of 120 ms, and executors 250 ms further off | 278,485; 8.9 | **482,969**; 5.3 | 0; 1.8, in a burst of 7 s and not 10 | 0; 1.7 |
| Round trips of 200 ms | 815,437; 16.1 | | | 447,841; 6.4 |
| The drill's `slow` | 1,309; 2.5 | | | 0; 1.6 |
| A quarter of the nodes fall silent in the burst, at 80 ms | 132,375; 7.8 | | | 10,113; 7.0 |

The second column shows the danger. While the orderers' window still binds, letting the busiest member in only spreads its wait over everybody.
The stand-in changed little in the last row, at 12,248 and 7.0 s. `LostSiteTest` shows what it does.

With holders and orderers that pause at random for up to 350 and 200 ms, and ordering stalled for 2 s, the busiest lane became a flood and starved.
Exempting the shared lanes took that run from 747,690 late in a million, with some of that lane still waiting 3 s after the load, to 591,981 and a longest wait of 5.9 s.

### On real processes

These are single runs at 31/60/13 on 32 cores with AVX2, each on another machine. The last two rows have the windows, the gate and the send window, but **not the rule of floods,** which is `072fff54`.
The last also has the stand-in and other changes, and played `restart` first.

| Code | Late in a million | The busiest member | CPU seconds withheld |
|---|---:|---|---:|
| `dae879ec`, in `slow` and `site` | 674,757 | Waited 13 to 19 s for 35 s, also while the others waited 0.5 s | under 57 |
| With the windows, and the gate's credit on any machine | **721,332** | Waited up to 16 s, and had caught up when the others had | 68 |
| `e02f701e`, with `restart` before them | 251,128 over all three parts | Waited 15 to 18 s for 30 s, while the others' median was 1.4 to 2.9 s | 75 |

**So the windows alone did not cure the drill.** In the last run leaders counted why they left a certified batch out, which they did 4,700 times in 478 blocks:

| Its lane counted as a flood | Its lane's part of the queue | The block's weight, or the spare | Room in the certificate | It was in an own lane | The whole queue |
|---:|---:|---:|---:|---:|---:|
| 3,346 | 856 | 294 | 157 | 47 | 0 |

The next limit is therefore a lane's 7,000. Raising it would give each flooder as much more, since a leader cannot tell whose transfers a shared batch holds.

## What it costs

- **Under true overload on a crowded machine, light members wait longer.** With 100,000 a second offered to a simulated machine that carries about 30,000, their median rose from 3.0 s to 4.0 with the wide windows and the gate's credit.
- At half pace, lying leaders and dispersers can queue 32,768 more before execution. The six lying members gained nothing in the simulator: the longest wait was 1.4 s either way.
- A lying disperser that keeps to 32 batches can make a crowded leader's blocks full.

## What failed

| Attempt | Result |
|---|---|
| The gate credits a whole round on any machine | `NoCliffTest` failed, at 2,061 ms against 2,000. A disperser hears of blocks only twice a second until somebody waits, so the first rounds of an overload look long. Its worst second is now 1,522 ms, and was 1,444 |
| Four large blocks that are not final, and not two, before a small one | 556,032 late in a million against 591,981, which is within the noise. Not kept |
| Widening by the least recent time to execution, on any machine | Rejected on paper. Under a lasting overload that time includes the queue, so the window would creep up |

**A wrong guess:** we expected the windows to be the whole cause, because they alone reproduced the real figures in the simulator. Its holders all sign the same lists, so its batches are cheap. The flood rule showed only once they paused at random.

## The step itself

We suspected that members spread too slowly over the dispersers. In the simulator at full pace, the step's first second has a p99 of about 510 ms against 380 before it, so no rule waits for seconds there.
