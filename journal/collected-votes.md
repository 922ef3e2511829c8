# Collected votes, where they pay

## The problem

An orderer sent 60 votes and received 60 in each view. In a profile of 31 real orderers, half of the CPU time went to Netty, TLS, sockets and encoding, 17% to the rules,
17% to the disk and the vote mark, and 7% to signatures. We had expected needless signature checks, and found none: each kind of vote is checked once, as one batch of 21, and so is a block's certificate.
So the number of messages was the cost to attack. [An earlier collector](vote-collection.md) had been removed, because it lengthened every wait and needed rules of its own for lying collectors.

## The design

Votes to notarize and to finalize go to the view's leader and to the next leader. The leader sends both certificates to all, and the final block to the executors.
Votes to nullify always go to all. Nothing changed in what is signed or synced, and there is no new message. It needs version 3, since older orderers take a silent peer for absent.

| Rule | Why |
|---|---|
| A node collects only if one of its own blocks was lately notarized within two thirds of δ, or its machine is crowded | Distant machines with processors to spare gain nothing, and would pay a message delay |
| A voter trusts only a leader that has sent it a finalization before | The two then agree without a flag in the proposal, and a distant leader sends no certificate in vain |
| The block must follow the last view, and one of the last two views must be final | After a failed view everything goes to all until a block is final |
| A vote goes to all if no certificate comes within δ, or 2δ on a crowded machine, and in any case δ before the deadline | It then arrives when the old argument needs it |
| After that, a node on an uncrowded machine trusts no collector for about a lap | Ten leaders in a row that keep their certificates cost one δ, and not ten |
| The next leader gets every vote, and sends its own to all | It knows who needs the parent, and all know whether it is alive and has the parent |
| Only nullified views, and the view before a node's turn, can show that it is absent | Those are the views in which all would hear it |
| A peer that votes to nullify a view which a quorum did not is shown the certificates, and gets all votes for 16 views | Liars and eleven honest voters make a quorum, and could leave the other ten behind unnoticed |

## What it gains

Real processes, at 31/15/4 on four cores with AVX-512, a tick of 250 ms and 150 transfers a second. These are single runs, of the threads' CPU time without the compilers'.

| ms for an orderer and a tick | All threads | The loop | Workers | Disk |
|---|---:|---:|---:|---:|
| Votes to all | 15.3 | 10.9 | 2.6 | 1.5 |
| Collected | **11.1** | 6.7 | 2.6 | 1.4 |

Checking votes, certificates and blocks of up to 8 kB on the loop, and not on a worker, then saved 6% more: 10.3 and 9.6 ms against 10.9 and 10.3, side by side in one network.

A view takes under 300 messages among orderers, where it took 1,890.

## The rivals

These are single simulated runs at 31/60/13 and 15,000 a second. The cores are the simulator's estimates. The long links have a round trip of 40 ms, and lose 0.1%.

| Median wait, ms | Ordering's cores | Short links | Long links | Three sites |
|---|---:|---:|---:|---:|
| Votes to all | 4.3 | 105 | 315 | 255 |
| Always collected (2effc188) | 3.0 | 107 | 368 | 317 |
| The same, if a leader may propose early before its parent is final | 3.0 | | 334 | 291 |
| Only the votes to finalize are always collected (196f3bcf) | 3.7 | | 313 | 258 |
| **Collected on short links and crowded machines** | 3.0 or 4.3 | 107 | as before | as before |

- **Always collecting** cost 53 ms where we had expected 20. The parent was final one delay later, so leaders no longer proposed early. Without that rule it still cost three sites 14%, because an executor had usually been served by an orderer at its own site.
- **Collecting the votes to finalize everywhere** costs an honest ledger nothing. But a leader that stops or keeps the finalization then delays its block by 2δ on long links, for a saving that machines with spare processors do not need.
- **Sending those votes only to the orderers that executors follow** was rejected on paper. Thirteen executors with four sources each follow nearly all of them.

## What it costs

At full size with only AVX2, the first version collected about 55% of the votes beside six lying members, and 15% while every node restarted. It did not collect for empty blocks, and one view in six timed out.
Every view after a dead leader's still has its votes sent to all.

Liars can bring back the old number of messages. A peer holds fewer of a node's latest votes, so after a whole machine is rolled back, only two leaders may be able to show it its very last vote.
