# Simplex, as built here

The starting design chose Simplex and listed its rules. This file is about the places where building
it forced a choice. The timers are in [leader-timers.md](leader-timers.md), and lost disks in
[fence.md](fence.md). The figures here are from when every vote went to all, and voters checked each availability certificate as
it came. [vote-collection.md](vote-collection.md) says what replaced both.

Figures are from the simulator unless marked: 31 orderers, 40 certificates a second with 40
signatures each, links of 0.5 to 2 ms, syncs of 1 to 4 ms. They count bytes and simulated time, and
say nothing of CPU.

## Certificates are fetched, not relayed

In the textbook every node relays every certificate to every other. That is what guarantees that a
node which missed some votes still leaves the view.

| Option | Sent by one orderer | Wait for a block, p99 |
|---|---|---|
| Relay to all | 1,223 KB/s | 98 ms |
| **Make your own from the votes, and ask if you cannot** | **191 KB/s** | **98 ms** |

Liveness then rests on three things. A vote for a later view, or to finalize this one, shows that its
sender has a certificate, and it is asked for it after a short wait. A proposal whose ancestry is not
proven sends us to its leader, and then to anybody. And a node that has nullified resends its votes
and its opening certificate twice a second, without backing off, for as long as it is stuck.

The cost is a round trip, and the short wait, in views where a liar gave its votes to only some. With
ten equivocators p99 was 158 ms.

Those figures have one follower. On 104 real processes, an orderer sent 23.9 MB while 1,728 certificates
were ordered: 14.2 MB of blocks to the 73 followers, 7.6 MB of proposals, 1.9 MB of votes, and 29 KB of
certificates. That machine was badly overloaded, and about a third of the proposal bytes appear to be repeats
in slow views. Sending a repeat only to the peers that have not voted would save some of that.

## Signatures are checked late, and once

A vote is accepted only from its signer's own authenticated link, so nobody can take another's place
in the count. It can therefore wait unchecked until 21 agree. Then exactly those 21 are checked, in one
task, and the other ten never are. The price is that a bad signature among those ten goes unnoticed.

Availability certificates are checked when they arrive, and the pool doubles as the cache. It is looked
up by batch but compared byte for byte, since a leader could attach junk to a batch whose real
certificate we have seen.

## A node that is behind goes to the tip first

To vote, a node must know which batches were ordered in the last batch lifetime. It needs nothing
older. Following the chain forward from height 1 would keep a wiped node out of the quorum for as long
as all of history takes to copy. So it takes the newest segment, records the gap below, and fills that
from the top down. One mechanism serves a node that missed a minute and one that lost everything.
Only this option was built.

Our first version dropped its pending blocks when it jumped. That could discard the last honest copy
of a block in the gap; see [bugs/ordering.md](bugs/ordering.md).

## Two syncs a view

Only votes are synced. Blocks, certificates and the final chain are written without a sync when they
arrive, and the disk's promise that a crash loses only a tail puts them under the next vote's sync.

## Old blocks are read again

Nobody may ask for an old block for years, and by then it could have rotted on many disks. So each orderer reads a megabyte
of its chain every four seconds and checks it as a follower would. Damage is treated as a lost disk. A day of blocks takes
about ten hours, by arithmetic; a year's would take months, so a long history will need a faster pace, or pruning.

## Evidence of an equivocating leader

A leader that sends one block to half the nodes and another to the rest shows no single node two
signatures. So a node that sees a peer vote for another block sends that peer the leader's vote. The
peer then has both, keeps the evidence, and nullifies at once without waiting for its timer.

## Can the tests fail?

The scenarios passed at the first attempt, which proved little. So 29 rules were then removed or
weakened, one at a time. 24 were caught (the missing budget by running out of memory). These five were
not, and each now has a test that catches it:

| Planted bug | Test added |
|---|---|
| Votes are pruned while the start check is still running | `catchingUpDuringTheCheckDoesNotHideARollback` |
| A node votes while a gap could hide a live batch | `batchThatWasOrderedInABlockWhichTheVoterHasNotYetFetched` |
| No periodic resend (every partition tested had also reset its links) | `orderingResumesAfterEveryMessageWasLostOnLinksThatStayedUp` |
| No back-off | `timersBackOffWhenEveryProposalIsSlowAlthoughVotesAreNot` |
| One timely turn always clears a suspect | `leadersThatDawdleEveryOtherTurnAreNotForgivenEachTime` |

The random sweep alone found a missing fence in 2 of 40 seeds, and a guard that allows conflicting votes in
all 40.
