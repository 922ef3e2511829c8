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

A holder takes a lane to have a **backlog** in two cases: eight of its batches have been passed over by f + 15 blocks, or more of its weight waits than an honest client's whole window and what it has lately had ordered.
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

## What is left

A lane is not known to have a backlog for its first half second to three seconds, and a released hoard of thin batches still makes blocks large enough to end the calm. Liars who keep just under both tests can still bring every acknowledgement to every orderer.
