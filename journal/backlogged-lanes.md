# What six lying members cost, and lanes with a backlog

## The problem

Three flooding and three hoarding members made 310,000 to 410,000 transfers in a million late at 15,000 a second, with all nodes on 32 cores. Holders' loops took twice their calm time, and orderers' two thirds more.
Profiles were flat, so we counted messages in the simulator, at 31/60/13 over 40 ms links. A calm ledger sent 44,000 a second, and one under these liars **128,000**.

| What the liars do | What that made the network do |
|---|---|
| Two send 32 full and 15 thin batches a second each, and always have 64 waiting | An acknowledgement names one batch of each lane, so holders signed 2.5 in a tick and not one |
| Any of them leaves a batch unordered | Each acknowledgement named some junk, and so stayed of use for seconds. No orderer would [defer](deferred-acknowledgements.md) while a batch was overdue, so all 31 got them all: 47,000 a second |
| Their batches pile up | All 31 orderers asked all 60 holders to sign them alone: 9,300 requests a second, and as many answers |
| They send more than is forwarded, or to too few holders | Executors made 7,400 single requests a second |
| They use their reservations and the spare | Executors ran 32,000 transactions a second, and not 15,000. That is lawful, and [limited by the queue](excess-traffic.md) |

So most of the extra cost was not junk's bytes. It was that junk shared acknowledgements with honest batches, and switched off what makes those cheap.

## The design

A holder takes a lane to have a **backlog** in two cases: eight of its batches have been passed over by f + 15 blocks, or more of its weight waits than four seconds of its reservation and what it has lately had ordered.
Neither can befall a member within its reservation, unless it has abandoned eight batches half sent. Such a lane gives way while other lanes are sending:

- Its pieces cause no sync of their own for two ticks, and no holder waits for them.
- All such lanes are acknowledged together, apart from the others, in every fifth tick. Honest acknowledgements then settle at once, and need reach only the next leaders.
- Those acknowledgements are resent once in four deadlines. A wrong guess was that resending was already rare. The holder noticed progress only when its oldest acknowledgement settled, so junk made it resend in every tick.

Orderers changed in three ways.

- An overdue batch no longer ends the calm, and a calm block may fill three fifths of the largest certificate, not a third. Flooding lanes fill a third and one batch more.
- An orderer that defers neither prices batches nor asks for lone signatures.
- A member with more than a block's weight waiting is asked no lone signatures, since it waits for weight and not for room.

| Option | Verdict |
|---|---|
| Refuse a backlogged lane's pieces | Rejected on paper. Holders already take them only as fast as they are ordered, and each would still spoil an acknowledgement |
| One acknowledgement for each such lane | Rejected on paper. 45 lanes would cost more than before |
| Holders sign afresh for each leader what is still unordered | Rejected on paper. Lists would differ among holders, and certificates grow |
| No spare for members' own lanes on a crowded machine | Rejected on paper. An honest member's backlog would then never end |
| Give way even when no other lane sends | Built first. It delays a lone heavy member for nobody's good, and two tests of the quotas showed the delay |

## What it gains

Each column is one simulated run, with the liars from time 0. The counts are for each second. The first is of seconds 3 to 11, the next two of seconds 5 to 13, and the last of all 13, whose first four are the dearest.

| | Before | Backlogs apart, deferral, bulk fetches | The test of weight, and no early fetch of hoards | Fewer resends and lone signatures |
|---|---:|---:|---:|---:|
| Acknowledgements | 57,000 | 42,300 | 32,900 | 29,900 |
| Requests to sign alone | 9,300 | 4,500 | 4,800 | 3,500 |
| Executors' requests for pieces | 7,400 | 5,300 | 2,400 | 2,100 |
| All messages | 127,900 | 105,500 | 90,700 | 86,100 |

Between the liars' releases, acknowledgements were down to about 11,500 a second in the last run.

## On an overloaded machine

**The first run on real processes showed no gain,** on a host that withheld 6% of the processors: 621,264 late in a million, and 33 MB/s of acknowledgements against 37. One view in four timed out there, so the ledger was never calm, and nothing above applied.
Three further changes do not depend on a calm, or make it last.

- Only an orderer that leads within eight views asks for lone signatures. The runs below had four, with which those requests fell to about 900 a second.
  But a lane of three replicas then waited 1,568 ms in `ScatteredJunkTest`, which allows 1,520. That test has seven orderers, so it cannot tell eight views from no limit.
- A late block no longer ends the calm, unless its view fails, or the voter did not see the block before it. Nor does one large block alone.
  At first no stall ended the calm, and the runs below are of that rule. But the leader after ten silent ones had then given the backlog no places, took its lanes for floods, and left old batches for later blocks. `BadLeaderTest` showed that,
  and also that a voter which defers should still use the acknowledgements that it has, when they make a block due sooner. Waiting for two failed views was still too late, on three seeds of six.
- The test of weight was a client's whole send window, 16,384. It is now four seconds of the reservation if that is less, so a flood is known in a fifth of a second.

These are single simulated runs of the six liars for 9 s, with all processes on too few cores. The calm load alone takes 16 there.

| Late in a million; longest wait, s | 22 cores | 24 cores |
|---|---|---|
| Before these | 737,525; 6.9 | 680,922; 6.1 |
| Only the next five leaders ask | 632,679; 5.8 | |
| And lateness does not end the calm | 583,229; 4.4 | |
| And the lower test of weight | | 496,639; 6.1 |
| And a sync's second batches of all lanes share one acknowledgement (not kept) | | 694,559; 7.4 |

A collapse is chaotic, so these differences are little more than noise, and **none of them prevents it.** The liars' reservations and the spare add half to the executors' work, and the machine has no room for that.

## On real processes

These are single runs of the six liars at full size with only AVX2. Each also has other changes, above all to the clients' lanes, so none shows what this design gains by itself.

| Code | Late in a million | Median; longest, s | Transfers in own lanes | CPU seconds that the host withheld |
|---|---:|---|---:|---:|
| `ce8b353f` | 408,699 | 1.6; 10.6 | 74% | 5 |
| With chosen forwarders, and backlogs apart | 621,264 | 2.8; 22 | 82% | 193 |
| And dispersers' promises, and collected votes | 306,243 | 1.1; 8.8 | 94% | 510 |
| And the calm that outlasts late views, fewer shared lanes, and room kept for those | **47,604** | 0.5; 3.9 | 0% | 107 |

In the last of those every late transfer was in the first seconds of the attack. Executors still fetched 7,684 batches that had not been forwarded, and their workers took 6.3 cores.
A later run on a quiet host, with orderers and holders at a lower priority, had 417 late in a million and a longest wait of 2.1 s. Both runs were made while even a failed view did not end the calm.

## What is left

A lane is not known to have a backlog for its first fifth of a second to three seconds, and a released hoard of thin batches still makes blocks large enough to end the calm. Liars who keep just under both tests can still bring every acknowledgement to every orderer.
When every member is in its own lane at the full pace, all cut in the same tick, and every second block is empty. That ends the calm too. Leaders could follow two blocks promptly and not one, which was not built.
