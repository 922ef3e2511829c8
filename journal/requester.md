# One requester, and one responder

## The problem

Each fetcher had its own rules for choosing peers, timing out and hedging, and none knew how full its node's link was. A server that was busy said nothing, or said that it lacked the data.
A part of a snapshot had 1 MiB, and echoes waited behind it. On 20 Mbit/s a wiped executor was sent 82 MB for a snapshot of 33 MB.

## Decisions

**The asker keeps the budget.** Catching up draws from many peers, so the queue builds at the asker's own link, where no sender sees it. Priorities in each sender's queue would not reach it.
`LinkBudget` is a window that shrinks once the median peer's answers take 50 ms longer than its quickest. It never falls under 1 MiB. Live requests pass it by.
Each requester has its own, so two kinds of catching up on one node share the link only by reacting to the same queue.

**A request gives its bytes back at its first timeout.** Otherwise silent liars could hold the whole budget.

**The sender has no second queue.** Frames cannot interleave, so a second queue would need small frames anyway. Parts have 64 KiB, and `AnswerOutbox` hands one over only while less than that waits on the link.

**Busy names a time, and is not believed.** The peer is asked again when it said, within 20 ms to 2 s. Others are asked meanwhile, and it is not counted on until it serves. That replaced the copier's guess at its predecessor's rate.
Only chunks are cancelled on the wire. A piece would have left before its cancellation came.

**Serving yields, but never stops.** While a holder has two syncs under way, or an executor runs a block with more than two waiting, tasks for catching up rest four fifths of the time.

**Pages of the chain earn no trust.** With suspects avoided, a liar that answers at once with one true header would displace every honest peer. `PageRequester` therefore only rotates.

## What was measured

All is simulated time, one run each, with 40 ms round trips and 0.1% loss. "Before" is the parent of 01123de9. Other work landed between the two columns.

One of 13 executors is wiped, and takes a snapshot of 33.4 MB. In the silent rows four peers serve no chunk, and say nothing at all once the download has begun, so every seal needs the wiped one's echo.

| Its link, Mbit/s | Four peers | Ready, s: before | after | Sent to it, MB: before | after | Longest transfer, ms: before | after |
|---:|---|---:|---:|---:|---:|---:|---:|
| 500 | honest | 1.8 | 2.1 | 33.4 | 33.4 | 348 | 250 |
| 500 | lying | 1.7 | 1.9 | 33.4 | 33.4 | 232 | 233 |
| 500 | silent | 2.4 | 2.8 | 33.4 | 33.4 | 245 | 240 |
| 50 | silent | 9.6 | 7.9 | 49.8 | 34.2 | 605 | 728 |
| 20 | silent | 37.3 | 17.2 | 81.9 | 33.6 | 1,592 | 1,248 |

The link alone needs 0.5, 5.3 and 13.4 s. At 20 Mbit/s the replay overtook the snapshot in both runs. There the queue still reached 1.0 s, where it had reached 1.1 s: the least budget is 0.4 s of that link, and hedges are outside it.

At full size and 15,000 transfers a second on 500 Mbit/s, a disperser, an orderer and an executor were wiped after 55 s. Ten holders were silent, nine corrupt, and three executors served bad snapshots.

| | 295c9787 | Before | With the first version | After |
|---|---:|---:|---:|---:|
| The executor is ready, s | 16.8 | 12.8 | 16.8 | 17.5 |
| The orderer is ready, s | 8.0 | 7.5 | 7.5 | 9.3 |
| The holder is ready, s | over 53 | 45.0 | over 30 | 44.0 |
| Longest transfer, ms | 1,277 | 1,264 | 1,285 | 1,400 |

No transfer took 2 s in any of these. So on wide links the requester gains nothing that was measured, and catching up is somewhat slower. The gain is on narrow links.

## What failed

| Version | The honest snapshot on 500 Mbit/s is ready, s |
|---|---:|
| The budget starts at 2 MiB, and grows by a quarter in each round | 2.7 |
| It starts at 1 MiB and doubles, and an answer that queued adds nothing | 3.4 |
| The same, with a first part of 4 KiB | 2.1 |

A first part of 64 KiB takes a cold connection three round trips, which passed for a queue. Doubling until the median showed a queue overshot to 232 ms on 100 Mbit/s, so an answer doubles its share only if it hardly waited itself.

An executor first counted as behind whenever blocks waited. It then served slowly while the ledger stood still for want of executors, which is when they most need serving. `CostlyRequestsTest` caught that.

The first version freed a peer's place once its request seemed lost, and kept the parts. By reading, a liar could have left 32 unfinished answers of 8 MiB. Two are kept now. No test covers that bound.

The guess that B452, B453 and B637 shared this cause was wrong. [B452](bugs/B452-heavy-lanes-on-a-slow-network.md) was a buffer in the wrong unit. [B453](bugs/B453-reads-in-a-full-queue.md) and [B637](bugs/B637-hedges-on-a-narrow-link.md) were in the client, whose hedges must keep to fixed times.

The code did not shrink. About 1,000 lines of the product went and 2,100 came, of which 1,115 are the new package.

## What still asks by itself

The client's readers and watchers, `ChainFollower`'s standing requests, the orderers' `BackfillClient`, the quorum polls, `DirectoryFetcher` and `VoidBatchReports` keep their own timers.
`ChainServer` waits for an empty link before it reads the disk, but says no busy and sends a megabyte at a time. `RepairPacer` still caps the processor time that repairers take.
