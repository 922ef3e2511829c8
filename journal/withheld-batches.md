# Where a late transfer's time goes under attack

## The method

An observer of the simulator dated each step of every transfer: its batch, the fortieth acknowledgement, the proposal, finality, the seventh attestation and the receipt.
These runs had 31/60/13 nodes, 15,000 transfers a second, aged links, a weight of 16, a warm-up of 2.5 s, and 3 to 9 s of load. Each figure is from one run.
**The order of leaders matters more than most changes.** With only the weight and the warm-up changed, `searched-hoard-and-stall` gave 2.0 s where it had given 5.3, and `searched-flood-and-pause` 3.2 s where it had given 4.2.
So we cannot say that [those attacks had become worse](leaders-and-backlogs.md#the-kept-attacks). The nodes' metrics from the wait of 12.6 s on separate machines had not been kept, and its cause is still unknown.

## Executors stood still for 1.4 s

That hid the ledger from the clients, who then waited for lying dispersers as if it were overloaded. There were three causes.

1. **Forwarded junk filled the links.** Nine hoarding dispersers had about 600 kB forwarded on each link, within their reservations. A batch with a bare quorum needs every one of its honest holders, and their answers waited behind that junk.
2. **A fetch found those holders by trial.** It asked first the holders that had given least, which were the liars. Each timeout is three times the usual answer, so it took 230 to 720 ms.
3. **A fetch that began at notarization was thrown away at finality,** and the same bytes were asked for again.

| `searched-bare-quorum-and-flood`, liars in fixed seats, seed 6 | Median, ms | Longest, ms |
|---|---:|---:|
| Before | 1,942 | 3,953 |
| All holders forward and are asked at once, and the early fetch goes on | 1,760 | 4,116 |
| That, with the clients' rules below, and nothing is forwarded on a link with a queue | 1,641 | 2,528 |
| Only the chosen holders forward, and nothing on a link with a queue | 1,341 | 2,163 |
| **A link with a queue is sent only lanes that have no more waiting than they lately had ordered** | 1,382 | 2,137 |

The first two runs had 4 s of load, and the others 3. We had expected most from having all holders forward. It put the junk on the links that had been free, and those have the narrowest windows.
The commit "Try forwarding by all holders, and none on a link with a queue" has these variants. Forwarding nothing was not kept, since an honest burst would then be fetched too.

Asking all holders can triple a fetch's bytes. `WithheldBatches` therefore does so only for 3 s after several batches lacked over a third of their pieces. It never does on a crowded machine, above half of the capacity, or while seven forwarders are paused.
`LaggingExecutorTest` showed the need for the last. Seven lying forwarders could get themselves paused, which would bring back the fetch by trial.

## Clients kept a disperser that delivered nothing

A lying leader dates its block a second ahead. That resets the clients' measure of the quickest seal, and every later seal then seems late by its whole journey, about 200 ms.
Strain ended only with two seals under 200 ms, so one stall of execution bought the liars 5 s of fourfold patience.

- Strain now ends with two seals that lag by at most D/2.
- A promise is broken once three blocks with results could each have held the parcel, and its disperser has delivered nothing since the first of them. That does not apply under strain, on a crowded machine, or while seals lag by over D/2.

## Room in the certificate

With three slow honest orderers and Zipf members, `searched-void-and-hoard` has four blocks a second, and late transfers wait 1.3 s at the orderers. A tick's signatures take 2.5 kB however few batches share them,
and own lanes that had slowed down cut in different ticks. A lane whose oldest batch has waited a deadline now cuts only in every fourth tick, the same for all.
In one pair of runs late transfers fell from 35% to 22%, and the longest wait stayed at 3.7 s. Lanes that are late because seals lag keep their pace, since `FailOverTest` showed that a client behind a slow link lost by it. That trial also cut in every eighth tick after two deadlines, which was left out since it would lengthen the wait after an outage.

## The kept attacks

These are single runs of `scripts/attacks --keep-seats --seeds 6311 --seconds 6`. Only these 14 were played, and the two further seeds and the run of ten minutes were not. Each cell has the longest wait in ms, and the late transfers in a million.
*Without* is the last column's code with this entry's changes taken out, so it has the other changes of the same hours, such as [those at a flood's onset](onset.md).

| Attack | `dae879ecd` | Without | `1de86810d` |
|---|---|---|---|
| `withhold-and-dawdle` | 2,544; 22,280 | 3,454; 68,696 | 3,770; 103,120 |
| `searched-bare-quorum-and-flood` | 2,658; 86,301 |  | 2,405; 32,563 |
| `searched-void-and-hoard` |  |  | 2,212; 1,686 |
| `searched-member-hoards` |  |  | 1,920; 0 |
| `searched-hoard-and-stall` | 3,281; 126,705 | 4,376; 98,645 | 3,946; 302,760 |
| `searched-flood-and-pause` |  |  | 1,936; 0 |
| `forged-void-and-stall` |  |  | 1,528; 0 |
| `flood-and-stall` |  |  | 1,848; 0 |
| `slow-honest-orderers` |  |  | 1,635; 0 |
| `searched-narrow-links` | 3,575; 365,022 | 5,672; 617,767 | 5,885; 945,936 |
| `liars-in-every-layer` |  |  | 2,198; 3,730 |
| `ten-leaders-in-a-row` |  |  | 860; 0 |
| `stretched-deadline` |  |  | 2,120; 901 |
| `searched-hoard-and-hide` |  |  | 2,042; 385 |

**The target of no late transfer is missed in eight, and three of the four that were compared got worse.** Without this entry's changes, most or all of the rise in their longest waits is there too, and it came with [one change to leaders](onset.md#what-they-cost).
But with this entry's changes the three had 1.5, 1.5 and 3 times as many late transfers as without. Taking out only the common ticks of late lanes did not help: `withhold-and-dawdle` then had 4,139 ms, and `searched-narrow-links` 5,630.
Any change reshuffles the leaders, so one seed cannot tell a loss from chance. The gain above is shown for the attack that was traced, and no general gain is shown.
Without faults, one short pair of runs had a median of 340 ms before and 342 after, and a p99 of 625 and 696.

## What is left

- **Leaders with a stale pool.** Junk makes about 85 kB of acknowledgements. An orderer that had [deferred them](deferred-acknowledgements.md) is sent those oldest first, on a link with a window of two packets, and liars make it need all forty honest holders.
  Four honest leaders in five turns knew of no honest batch, while 90 waited. We saw their pools, and only infer that cause. An acknowledgement repeats each batch's signed header, so naming batches by id would cut its bytes to a fifth.
- **A failed disperser costs 0.8 to 1 s, and the own lane about as much** beside ten lying leaders. So a transfer that meets both is near 2 s, again at each return to the shortcut.
- **At 250,000 a second on separate machines, leaving the shortcut was rational.** Seals lagged by only two or three blocks, and five executors by up to twelve. Leaders fill shared lanes by the ninth fastest executor, and own lanes by the fifth. No rule in the client can mend that.
- A flooder's batches are never forwarded, so each block that has some costs every executor twenty requests.
