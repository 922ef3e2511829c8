# Reservations on the shortcut

## The problem

Overload fed itself. With 104 nodes on one machine, 40 to 99% of the transfers went in members' own lanes, whose many batches made the ledger later still. On separate machines at 250,000 a second two thirds of the batches did, while the dispersers were idle.
And the busiest member waited over 20 s while the median was 1 s. There were four causes.

1. **A shared lane had no window.** Own lanes could fill execution's queue and shut it out, so each member that left drove out more.
2. **Dispersers sent their members away.** Any backlog looked like members exceeding their reservations, and the lane then withdrew its promises.
3. **A narrowed send window was a rate limit.** It held 560 transfers and what was saved in the last 0.7 s. At a wait of L seconds that allows 560 / (L − 0.7) a second.
   The busiest member sends 1,230, so it fell behind at any wait over 1.15 s, whether or not the ledger was full.
4. **Two late parcels within 30 s closed the shortcut for 30 s,** even if the whole ledger had been late.

## What was built

| Where | Rule | It replaces |
|---|---|---|
| Orderers | A shared lane has a window of its own, of half a second of its members' reservations | `LaneStarvation` |
| Dispersers (`ReservationGate`) | A member within its reserved rate enters the lane at once. Heavy members take turns, and together may have under way 1,024 and what the lane had ordered in the last 0.3 s. After a deadline each gets its reserved rate in any case. A disperser with such a queue fetches each block at once | `SubmitRates`, swamping, withdrawn promises, and the client's rules for a lack of room |
| Dispersers | What a member offers counts against its reservation even if it is refused. So a flooder is no guest anywhere, and has no claim on a full lane | A reservation at each disperser that would have it |
| Replies | They say whether the lane, or this member, has a backlog. A client on the shortcut narrows its window only then. A crowded machine that orders under a third of the capacity says no | Narrowing on any lag |
| Clients | Beyond its reservation, a parcel's time counts from the disperser's last delivery. One failure in ten deliveries is excused, and so is one while the ledger ran nothing | |
| Clients (`Penalty`) | A member stays away 30 s only if the ledger was in good order. Otherwise it stays 1.4 s, four times as long at each recurrence, and no longer than the trouble. On a crowded machine it is always 1.4 s, and the own lane cuts in every sixth tick | One pause with several exceptions |
| Clients | After a broken promise no promise counts until ten parcels are delivered. Strain ends with two prompt seals | Strain for 5 s after any lag |
| Advice | One lane for each 2,500 a second, and for each 4,000 on a crowded machine | 4,000 everywhere |

## Results

These are single simulated runs at 31/60/13 with a weight of 16, and seed 101 unless another is named. "Before" is `429a09eb1`. The later columns also have the orderers' and executors' changes of the same hours.

| Run | Before | The window and the replies alone | All |
|---|---|---|---|
| 40,000 for 6 s on 22 cores, Zipf: longest wait; in own lanes; bytes dispersed | 8.3 s; 55%; 1.20 | 5.9 s; 0%; 1.01 | 5.2 s; 0%; 1.01 |
| `searched-flood-and-pause`: longest wait; late in a million | 2.8 s; 131,881 | 2.5 s; 54,620 | |
| `ten-leaders-in-a-row`: longest wait; in own lanes | 2.1 s; 64% | 2.1 s; 64% | 1.9 s; 21%, before strain ended with prompt seals |
| `searched-bare-quorum-and-flood`, liars in fixed seats, seed 5: median; longest wait | 1.9 s; 4.1 s | | 1.8 s; 3.4 s |
| The drill's first five restarts on 22 cores: longest wait; late in a million | 2.4 s; 2,774 | 2.8 s; 23,930 | |

Distrust after a broken promise, with the shorter excuse, took `searched-void-and-hoard` from a longest wait of 4.1 s to 3.4. It had been 4.5.
With all rules and the orderers' changes it is 2.9 s, with 69,699 late in a million against 237,308.
Counting what flooders offer took ten stalling leaders with eleven flooding members from 32,223 late in a million to 11,372. In both runs 85% still went in own lanes, although the dispersers were honest.
The calm median is 299 ms with a lane for each 4,000 a second, 259 for each 2,500, and 255 for each 1,600.

On real processes, without the penalties, the advice and the rule for flooders, 0%, 0% and 15% went in own lanes in the burst, under six liars and in the restarts. The burst had no late transfer, and a worst p99 of 1.8 s.
The restarts still collapsed, with three blocks a second, and the busiest member still waited longest. The rule for a crowded machine that orders little came after that.
On a quiet machine, with [executors first](executors-first.md) and the others' changes of that hour, the same rules had 2,132 late in a million in the restarts, a longest wait of 2.8 s, and none in own lanes.

## Light members under twice the highest rate

They used to flee to their own lanes. They now wait behind their lane's unordered batches, so those must be few. This is the worst p99 of `NoCliffTest`'s load, whose limit is 2,000 ms.

| Design | ms |
|---|---:|
| No gate | 3,278 |
| Only the excess over a reservation is gated | 2,503 |
| All of a heavy member's weight counts | 2,023 in 8 s |
| A member that waits at the gate is told so | 2,393 |
| Its parcels' time counts from the last delivery | 1,790, and 2,041 after other changes |
| A smaller window for the lane, and 0.3 s in place of 0.4 | 2,051 |
| Several heavy members stay heavy for 5 s | 1,906 |
| **That, with 0.3 s** | **1,599** |

## What went wrong on the way

1. **Deleting the withdrawals made two attacks far worse:** a median of 6 s where it had been 1.5. One stall of finality made a client "strained" for 5 s, and it then sat out lying dispersers at a quarter of the speed while seals were prompt.
   The liars' honest code had hidden that by withdrawing. A rule that counted blocks past the oldest parcel gained little, since each copy reset it. Ending the strain with prompt seals cured it.
2. **Excusing a second's failures kept members with liars** until a stall began. Only 350 ms are excused now, and on a ledger in good order only a straggler.
3. **Every window that follows what was lately ordered throttles when rounds are slow.** The gate has the same flaw as the narrow send window, which is why it gives each member its reserved rate after a deadline.

## Rejected on paper

| Option | Why not |
|---|---|
| The excess goes in the member's own lane | It is the cleanest rule, but the busiest members would send three times their bytes, and add lanes just in a burst |
| A mark on batches of excess, so that leaders serve them as spare | Exact, but it changes a stored header, and splits every lane in two at holders and orderers |
| One real parcel probes the shortcut every second | Against lying dispersers, those parcels alone would be some thousands late in a million |
| Batches that grow with the capacity | At 250,000 a second a disperser used 0.4 of its four cores, so the size of a batch is not the limit |
| A client does not check again what it has just signed | Its own lane is now rare, and one bad signature suspends that lane |

## What it costs, and what is left

- Execution's longest queue grew by the shared lanes' windows, which is 31,500.
- A client on a crowded machine is patient whenever views fail, so a lying disperser then costs it about 2 s, and again after each return.
- Stalling leaders beside flooding members still drive members from honest dispersers, since blocks of junk look like a ledger that has gone on.
- A false promise can still cost 2D + T. A stall must cause no copies, and a client cannot tell it from a disperser that fails as the stall begins.
- The simulator's machine never reports that it is crowded, so the rules for that are tested only with scripted nodes.
- The half pace stays, and batches and acknowledgements cost what they did.
