# B640: a member with two processes waits behind full blocks

Found by a tester of earlier fixes, in the simulator. It is fixed, in two steps. [The second](#the-second-fix) replaces some rules of the first.

## How it showed

Seven honest orderers and forty honest holders were real. Twenty holders padded their acknowledgements, and 44 lying lanes filled every block. An honest member cut batches from two processes, at a client's pace, for 10 s.
From the cut to the final block took up to 8.2 s with 20 ms links, 8.9 s if the processes were a tick apart, and 6.9 s with no delay. With no faulty leader, [the bound](../../docs/bounded-wait.md) allows 1.52 s for the whole wait.
One process waited 0.9 s, and 1.4 s with 45 ms links, of which the bound allows 1.0 s before execution. With 28 lying lanes two processes waited 0.2 s. No answer was wrong. It is older than [B569](B569-turns-to-be-signed-alone.md).

## Cause

A lane that is alone in its ticks needs 2.6 kB of signatures for each, and earns 3.7 kB a second. So its batches take turns, and two processes soon have over eight without a place.
The honest lane then counts as flooding: it gets no places, and little room beyond a third of the certificate.

## The first fix

When three batches of a member's lane have neither a place nor a quorum of answers, and the lane does not flood, it gets a turn to be signed alone (`DearBatches.PILE`). An answer names the lane's earlier batches,
so the pile needs one quorum of signatures, and is ordered before the lane floods.

Only the choice of questions changed. No vote, rule of the chain, message or format did, and a holder only repeats promises that it has made. The questions come out of the same eighty a second, in the same turns.
An orderer still keeps at most one answer from each holder for each batch, so the bounds on memory are those that dear batches already reach.

| Longest time from the cut to the final block, over 10 s | Before | After |
|---|---:|---:|
| Two processes, 20 ms links | 8.2 s | 1.0 s |
| The same, a tick apart | 8.9 s | 0.9 s |
| Two processes, no delay | 6.9 s | 1.1 s |
| Two processes a tick apart, 45 ms links | not run | 1.5 s |
| One process, 45 ms links | 1.4 s | 0.9 s |
| Two processes a tick apart, and the orderers' links stall for 1.5 s | 7.2 s | 1.9 s |
| Two processes, and those links stall for 2 s | 8.4 s | **7.3 s** |
| The same, with batches that reach the holders in different orders | 10.0 s | **12.3 s** |

These are single runs with one seed. **Two things remain.** A lane that has once come to flood gets no such turns, and does not recover while the attack and its own load last. A stall of 2 s does that, and so ten faulty leaders
in a row probably would, which was not run. And without a stall, up to 1.5 s is still more than the 1.0 s that the bound allows before execution.

These were tried too:

- Letting a lane have 16 or 32 batches without a place, and nothing else, left 2.6 s and 2.2 s. Asking from two batches on gave 1.3 s in a run of 6 s, where three gave 0.9 s.
- Turns for lanes that flood left 8.1 s after the stall, in the last row's case.
- Three variants did recover from that stall, with a longest wait of 2.7 to 2.9 s. One adds a limit of 32 to the fix. One gives turns to lanes that flood, and does not count answered batches as flooding.
  One gives those turns, keeps each holder's longest answer in place of its first, and counts the batches of one answer once. The last seems the best. Each loosens the rule that keeps floods from filling blocks,
  and none was run against the kept attacks, so none was adopted.

## Cost

An honest ledger now sends `SignAlone` too, when a member is over its share of the certificate and three of its batches wait. Each holder then signs at most once more for each piece. That was not measured on real processes.
Lanes with piles share the turns with lanes that have dear batches, which can make a turn take the 0.56 s that liars could already cause.

## Tests

`ScatteredJunkTest.aLaneOfTwoProcessesIsOrderedWithinTheBoundWhileAllOthersFillTheBlocks` fails without the fix. Its limit is the 1.52 s of the whole wait. `soItIsAfterOrderingHasStalled` was marked as a known bug until the second fix.
So was `soIsALaneOfThreeReplicasOnSlowerLinks`: [three processes](../three-replicas.md) take up to 1.8 s on 45 ms links with no stall.
`HeavyMemberTest`, `BurstBeforeTenLeadersTest` and `HoardingMembersTest` pass unchanged. With the load of the first, `flood-and-stall.csv` gave 3.0 s, `searched-void-and-hoard.csv` with seed 2 gave 2.8 s,
`searched-bare-quorum-and-flood.csv` 3.1 s and `searched-hoard-and-stall.csv` 2.8 s, where the bound allows 4.22 s. The other files of attacks were not run.

## Attempts to break it

Only its author has tried. Batches that reach the holders in different orders waited 1.0 s, and 0.9 s with scattered junk as well. The stall broke it, as above. Faulty leaders were not combined with this attack.

## The second fix

Blocks' traces showed three more causes. A lane in a block that was not yet final went first again, so each liar had three turns in a row. A batch kept a holder's first answer, so a pile
needed several quorums of signatures. And a lane that was over its share owed 1.5 s, so it never earned a place.

| Rule | |
|---|---|
| A lane's usage counts the blocks that are not final | `BlockBuilder.usageAt` |
| A batch keeps the answer that names most later batches. A pile gets turns even if its lane floods, and batches that share an answer count as one | `DearBatches`, `RoomReservations` |
| A pile is two batches, once the first has waited two ticks. So none forms while blocks have room | `DearBatches` |
| Lanes are ranked by their usage after the next batch, as in fair queuing | `BatchSelection` |
| A lane owes nothing. A batch without a place takes only its savings | `RoomReservations.charge` |

No vote, message or format changed. The figures are the longest simulated time from a cut to its final block, in ms, with seed 1. Three processes sent for 10 s, and in the last three rows for 4.5 s. The limit is 1,520.

| Each row adds to the one before | Three processes, 50 ms links | Two processes, from 1 s after a stall of 2 s |
|---|---:|---:|
| The first fix | 1,596 | over the limit |
| Blocks that are not final count | 1,215 | over 4,000 |
| Turns for lanes that flood | | over 4,000 |
| The longest answer is kept | | 2,686 |
| One answer counts once | 1,413 | 588 |
| The answer that reaches furthest, and answered batches count towards a pile | 1,745 | 389 |
| A pile of two | 1,699 | 190 |
| Ranked after the next batch | 1,490 | 489 |
| **No debt** | **1,287** | **386** |

The first column is noisy, so the last row was also run with five other seeds, delays and spacings of three processes: 937 to 1,199 ms.

**What failed.** At first any answered batches counted as one. Hoards of full batches then earned places ahead of honest lanes, though each could only be ordered alone, and `searched-hoard-and-hide` had 391,000 late in a million, against 164,000.
Batches now share only as far as their lane's reservation lets one block take them, which gave 97,000. [The tail](../the-tail.md) has all the kept attacks, and what the rules cost there.

Both marked tests of `ScatteredJunkTest` pass unchanged.
