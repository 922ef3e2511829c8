# The simulator

How to use it is in [docs/testing.md](../docs/testing.md). This is why it is as it is. The starting design asked for it and
listed its faults; every figure here was measured, on a 32-core machine that was busy with other work.

## Decisions

**The kernel takes every liberty that the ports allow,** and not only those that today's runtime takes. Messages overtake
each other even in calm weather, a task runs well before its event, and a write that survived one crash unsynced may be
lost in the next. A machine that passes does not depend on TCP's order or on how RocksDB recovers.

**Checkers know no layer's insides.** Asking a layer whether it has stored something would let a bug answer for itself. So
they search a node's synced entries for the bytes of the signature, piece or block, and they count a certificate as made
from the moment that its votes are on the wire. Searching was 1.6% of the samples in a profile of small runs.

**The budget believes `ready`.** The next disk is wiped when the last node says so, as an operator would do it. The
alternative, to wait until the checkers know that it is safe, would never test the word that operators rely on.

**Only faulty nodes' messages are mutated.** Links are authenticated, so nobody else can alter one. That in turn allows a
strong check: any provable blame of an honest node is a violation.

**Each run draws a few kinds of fault,** two to ten of 30. With all of them at once the ledger would mostly stand still.
This was taken on trust from the idea of swarm testing, and not measured here.

**Messages travel as objects, and signatures are checksums.** A small run has about 35,000 events and costs about 0.2
CPU-seconds, compiling included, against an aim of 0.15. A run at 31/60/13 has about 400,000. The profile is flat: SHA-256
has 9% and the simulated disk's maps 8%, so it was left alone.

## Whether it can find anything

The first storms passed 3,000 mixed seeds, which on code written that day said more about the storms. They gained rolling
wipes, wipes right after a vote, flickering links, rushes, long storms, and a power cut with no node to spare. The machines'
counters then showed only 74 snapshots in 2,000 runs: a chain this short is replayed before a node thinks of one. Slow nodes
and a keener tuning made that 76 in 1,000, which was still rare. Keeping pieces from one executor for some seconds
(`SnapshotMishaps`) costs no fault, so even among four a teacher can lie meanwhile. That made it 821 in 1,000, with 318
spoilt chunks. Then the counters showed that in 100,000 runs no executor had ever had to replay from genesis for results
that nobody held. Wiping executors in haste brought that to 145 in 300,000, which is rare, and snapshots to 1,115 in 1,000.

Then twelve bugs were planted, one at a time, in copies outside the repository. Small seeds were run from 1 up.

| Planted | First seed to fail | Caught by |
|---|---|---|
| No sync before a vote | 1 | `HonestVotes` |
| Ordering's quorum one short | 1 | `OneChain` |
| Storage deletes ordered pieces | 1 | `KeptPieces` |
| The client accepts a read below its floor | 15 | `RightAnswers` |
| No re-encoding | 29 | an honest node found its own sound disk damaged |
| Storage is ready without waiting out held-back certificates | 41 | `TruthfulReadiness` |
| No id window after a snapshot | 43 | `HonestRoots` |
| A late conflict is taken from one executor | 72 | `RightAnswers` |
| No fence | 96 | `HonestVotes` |
| A proposal may skip a view that was not nullified | none of 400; 46 after the change below | `OneChain` |
| A fence at H + 1 | none of 400 | |
| An orderer does not sync at start | none of 400 | |

No liar ever proposed on an old parent, so that rule was never put to the test; `Orphaner` now does. The last two need
several rare steps in one order. The model in `spec/` finds the first of them. Random storms are weak at such bugs, and a
clean sweep says little about them.

## What it found

Three bugs: a [wrong place on a late retry, and a client stuck on silent dispersers](bugs/client.md), and an orderer that
was [ready too soon](bugs/ordering.md). Their seeds are kept, though later changes mean that they no longer retrace them.

Five other failures were the simulator's own mistakes. For seeds 41 and 31 the cause was inferred from the trace and the
code, and borne out only by the failure going away with that one change.

| Seed | Symptom | Mistake | Change |
|---|---|---|---|
| small 41 | storage nodes never "healed" | It looked only at synced data, and a piece that a node never signed for need not be synced | The final check first writes the disk back, as a system does in time. Signed pieces must still be synced |
| small 34 | a client blamed an honest executor | A held answer reached the client's next life, where its request number meant another read. A real answer dies with its connection | Held messages do not outlive a client |
| small 31 | a storage node never caught up | Slowness, bad weather and a stall multiplied into one disk write of minutes, drawn in the storm and still pending in the calm | One delay is at most 20 s |
| mixed 663, 1916 | false roots and a false expiry were believed | Wiping every executor made all of them count as faulty already, so two of four were let lie | An overdrawn layer affords no new fault |
| mixed 1743, 3928 | a vote left "before it was synced" | It had been synced, and then pruned because its view was final, all before the sync's callback | A vote that was synced may be gone, but only if its view is final |

Seeds 663 and 1916 at least show that one liar too many is noticed.

After these changes, mixed seeds 1 to 5,000 were clean: 4,376 small, 601 between and 23 at full size. One of them took about
seven minutes. A thread dump showed it searching a disk once for every piece of a wrongly coded batch, which is now one search.

## Those five changes, checked by somebody who did not make them

The old seeds no longer retrace anything, so the two inferred causes were tested by undoing each change, in a copy, over
small seeds 2,000,000 to 2,009,999.

| Change | Verdict | Why |
|---|---|---|
| Write back before the last check | As strict as the promise; cause confirmed | Without it, 133 runs had a node that still lacked a synced piece after 10 s. All 70 such nodes of the even seeds had written it. The 70 of the odd seeds had their power cut instead, and all healed again. Pieces that were signed for are judged on synced data, when signed and at `ready` after a wipe |
| Held messages do not outlive a client | Right, but half done | The runtime numbers each client connection anew and sends only to that number. But a held *request* still went out on the next process's connection; see below |
| One delay is at most 20 s | Hides nothing that was seen; cause confirmed | Without the bound 3 runs missed the two minutes. With no bound and 4,000 s to recover, all 10,000 passed, those three too, with every checker watching |
| An overdrawn layer affords no new fault | As strict | More than f liars is outside every promise. It also forgoes a first liar that begins while all executors recover, which is allowed; one that began earlier is still met |
| A synced vote may be gone if its view is final | As strict | The vote must still have been durable on this very disk before it left, and is still compared with all others of its view. `Guard` deletes it in one write with the watermark that forbids signing there again |

The calm has one more allowance, which that list omits: a new transfer may expire, so long as a later one is saved within two
minutes. With a window of 8 s that happened 85 times in 300,000 runs, and after the fix below 35 times in 250,000. Those were not
traced, so a client that is stuck for less than two minutes would go unnoticed.

## The long sweeps

Each is `./granary sim --seed FIRST --runs N --json`, here cut into 20 ranges for 20 machines of 8 cores, where 100,000 runs take
about four minutes. Sizes are small / between / full.

| | Commit | Mixed seeds | Sizes | Failed |
|---|---|---|---|---|
| 1 | 84c9f82, before a rebase | 100,000 from 1,000,000, and 160 with `--size full` from 1,200,000 | 87,180 / 12,313 / 667 | 1051923, 1073818 |
| 2 | 31794e7, before a rebase | 300,000 from 4,000,000 | 260,924 / 37,593 / 1,483 | none |
| 3 | 13fa752, with batches cut on a beat | 100,000 from 5,000,000 | 87,117 / 12,433 / 450 | 5085976 |
| 4 | 02d3605 | 250,000 from 6,000,000 | 217,514 / 31,249 / 1,237 | none |
| 5 | ff1178d, with plain pieces sent unasked | 120,000 from 7,000,000 | 104,550 / 14,864 / 586 | none |
| 6 | f6ca00b, after the second tuning | 8,000 from each 10,000 from 20,700,000: 96,000 | 76,619 / 10,935 / 446, and one range whose count was lost | seven |
| 7 | cb2ce17 | 120,000 from 21,820,000 | 614 at full size | none |
| 8 | ad70c0b or just after, with trading | 2,000 from each 100,000 from 7,000,000: 16,000 | 72 at full size | none |
| 9 | f0959e0 | 8,000 from each 100,000 from 8,000,000: 64,000 | 370 at full size | none |

Five of the sixth's failures were one real bug, [healing that never caught up](bugs/storage.md#gaps-were-filled-exactly-as-fast-as-liars-made-them),
and two were [the checker's mistake](bugs/ordering.md). The 2,000 seeds that had been run with each change had found neither. One of its
runs had not ended when its machine was given up.

In the fifth, every mishap and all fourteen lies fired. Its 5.2 billion events and 29 simulated days held 17.6 million answers of
`settled`, 6.9 million reads, 217,461 crashes with a torn tail, 366,282 wipes besides 60,066 of all executors at once, 29,963
rollbacks, 42,247 cases of rot, 28,518 twins, 3.5 million mutated messages and 127,297 snapshots. The rarest lie was
`bad-snapshot`, told 35,168 times. The second and fourth sweeps had much the same mix, and the first lacked the hasty wipes.

Sending pieces unasked blunted no fault. Both withholding liars drop those too, the corrupting one spoils them, and a starved
executor gets neither kind: snapshots were 1,060 in 1,000 runs before and 1,061 after. The flooding disperser now also sends executors
pieces of batches that do not exist.

The first sweep's two failures were one more mistake of the simulator's. A `Read` held since before a client's restart was sent on
the new process's connection. The trace shows two reads of different accounts arriving under one request number, and the client
blamed the executor that answered the old one. No real connection outlives its process, so `Links.hold` now drops those too.
With only that change both seeds passed, and `WorldTest.heldMessagesOutliveANodeButNotAClient` pins it.

The third found a real bug: a client that [stayed with a busy disperser](bugs/client.md) after the orderers' clocks were set back.

No run hung. Those that the watchdog named were looked at in the first two sweeps: all were at full size, and ended within
three minutes. The stacks that were read were mostly in `KeptPieces`, searching disks.

**What a clean sweep is worth.** Some [planted bugs](planted-bugs.md) were given 5,000 small storms each.

| Planted | Storms that failed |
|---|---|
| `ready-before-history-synced` | 189 |
| `view-skipped` | 139 |
| `no-fence` | 63 |
| `absence-without-the-window` | 4 |
| `late-piece-deleted`, `executor-reads-below-floor`, `expired-batch-is-no-strike` | none |
| `fence-one-short` | none of about 4,600, when its time ran out |

So scenarios remain the only guard against the last two rows. `ready-without-history` failed none either, because the later sync
before `ready` had made the planted line redundant. It now removes both guards, and its named test fails again.

## Trading

**The problem.** Nine new operations, a register and entries, all in one implementation that every executor shares. Agreement
among executors says nothing about a mistake in it.

| Question | Options | Chosen |
|---|---|---|
| What to compare | Outcomes and the balances that are read, as before; or the state root | The root. The model makes every entry and hashes the table, the register and history itself, so one comparison covers every field at every height, read or not |
| Where the new traffic goes | Into the old workload, which would shift every scenario and kept seed that uses it | Beside it. The old workload draws what it drew, and kept seeds run without trading |
| How to reach `register-full` | A smaller limit for tests | The real one: in one run of ten a member sends 33 transactions of 32 definitions |

The model was written from the documents alone. It agreed with the executors' state root at the first attempt, and in 900 mixed
storms from seed 1,000 and 600 from seed 5,000. **It found no bug in the ledger.**

Fifteen planted bugs in the new code were then given 60 storms each, and the storms caught eight. Two of the misses showed gaps in
the workload: no hold was overdrawn while its account had another, and no id was used by both an account and the member of the
same number. With those added, seeds 2 and 1 catch them. Only their own tests catch the other five:
`checkpoint-outruns-index`, `index-takes-unchecked-slices`, `lapsed-hold-pays-until-swept`, `checkpoint-keeps-removed-records` and
`client-believes-false-absence`.

**A limit that storms meet.** In 36 of those 1,500 a feed could not be finished, because every sound executor's index had a hole.
Storms force snapshots and wipe all executors far more often than life does. No answer was wrong, but such a feed stays stuck
until an operator has an executor [rebuild its index](../docs/statements.md).

## A chaos run and its checkers in 0.5.0

1. **Setup.** The seed picks a size (4/4/4; up to 10/13/8 for one in eight; 31/60/13 for one in 200), the executors'
   tuning, the load, and a few kinds of fault. The id window is 8 s and a batch lives 4 s.
2. **The fault phase** checks safety for 10 to 18 simulated seconds, and sometimes four times that. Five members use every operation, earn every
   refusal, retry, read, and follow their feeds. No progress is required. In odd seeds from 201, members also enact up to four charters, which change nodes, members
   and the capacity. A leaver's disk is deleted once it says `retired`.
3. **The recovery phase** checks liveness. Each layer keeps as many faulty nodes as it can tolerate. The other faults end, and in a third of the runs
   all nodes then lose power. Within a simulated minute each, every transaction must get a proven outcome, every sound node must become ready,
   a new transfer must be saved, and each feed must reach its end.
4. **The fork phase** ends one run in three. A `ForkingOrdering` takes every orderer's seat, and finalizes up to four branches.
   As many executors as the layer tolerates support every branch or lose their logs. The ledger may halt. Other runs end in a recovery, whose backups are then restored.

| Any number of nodes may suffer | Only as many as the layer can tolerate |
|---|---|
| crashes that lose or tear unsynced writes, also right after a vote and during recovery | an empty disk, also right after a vote, and every disk of a layer in turn |
| loss of power everywhere; a full disk | an older copy of the disk; bit rot |
| pauses, slow disks and workers, clocks wrong by seconds | twins: two processes with one key; a leader that skips its parent |
| partitions, both ways and one way; links that flicker | mutated, replayed and misdirected messages |
| loss, repeats and delay, of all messages or of one kind | the named [Byzantine behaviours](../docs/liars.md), in collusion |
| restarted clients; executors starved into taking snapshots, or all wiped, at once or in haste | a clock wrong by up to an hour (one node a layer) |

A node that lost its disk or was rolled back counts as faulty until it says `verified`.

### The checkers

The checkers watch each step of every scenario and chaos run. They see only messages, disks and clients' answers. `CheckersTest` makes most of them fail on purpose.

| Checker | Insists that |
|---|---|
| `OneChain`, `NoticedForks` | one block is final at each height. If ordering forks, honest executors attest one branch, and raise the alarm if they echo two |
| `HonestVotes` | a vote is synced before it leaves, and never conflicts, across crashes and wipes |
| `OrderedCertificates`, `NoDataToOrderers` | only valid certificates are ordered, once each, and no orderer is sent a transaction |
| `PackedHistory` | honest holders' packs alone give every closed block and batch |
| `KeptPieces` | every ordered batch can be rebuilt from what honest nodes have synced |
| `HonestRoots`, `RightAnswers`, `RightReads` | every root, receipt, expiry, read, feed and statement agrees with `ReferenceExecution`, and no read goes back |
| `FairBlame` | no honest node is blamed, and kept evidence is true |
| `TruthfulReadiness`, `TruthfulCompletion` | a node that says it is ready or complete has all that it should |

`ReferenceExecution` is a second, naive implementation, written from [the rules](../docs/ledger.md) and not from the executors' code. It replays the final blocks, forgets nothing,
hashes the state for itself, and checks that each asset adds up to what was issued.
