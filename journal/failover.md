# The wait while machines fail

This design has since been replaced: see [lanes](lanes.md).

The target: at 15,000 a second, 10 orderers, 19 storage nodes and 4 executors fail at once, the leader and the preferred
dispersers among them, and the worst p99 stays within 2 s. **Crashes and pauses meet it. Two mixes of lies do not.**

Figures from real processes are single trials, with faults of 8 to 22 s, on one machine that builds were using too. Other
layers were being made faster between trials, so a row's gain is not all its own. "Worst second" is the highest p99, over all
members, of the transfers due in one second. Simulated times compare rules, and say nothing of speed.

| Worst second | At first | Last trial |
|---|---:|---:|
| The moment of a crash | 0.9 s | 1.1 s |
| 33 killed nodes starting again | 5.2 s | 0.7 s, then 1.7 s when clients went back too soon |
| The moment of a pause | 1.0 s | 1.1 s |
| Paused nodes waking | 2.0 s | 1.2 s |
| Dispersers withhold, orderers equivocate, executors sign false roots | 10.2 s | **2.4 s** |
| Dispersers flood, leaders are slow | not run | **2.4 s** |

We had expected the client's timers to be the trouble. Mostly it was not. The simulator showed under 2 s for every mix from
the start, and the first rewrite of the client left the real figure worse, at 14.9 s. The large gains were in storage, in
fetching and in who gets the processors.

## The client

[The first design](client-failover.md) tried one fall-back after another, and covered the delay with spare copies. That works at
200 a second. At a real rate the budget for copies is gone at once, and a receipt never tells which copy ran.

**A search deals parcels out.** When its disperser fails, a client gives each parcel to *one* of four stand-ins. Nothing is sent
twice, and the first receipt proves a disperser, whatever any node says. What lies at the others follows 150 ms later. All
members use the same four, so batches stay few.

| Rejected on paper | Why |
|---|---|
| Dispersers drawn at random | 45 members would make 30 thin batches a beat |
| Those seen lately in blocks | Liars' own batches are in blocks too, and clients would have to follow the chain |
| Executors say whose batch ran | Four liars could steer clients, and it needs a new message |
| Pinging | It finds only the silent, which are the easy case |
| A second executor on standby | It may be faulty too. Asking five when in doubt takes one round trip, and one is honest |

Against 20 dispersers chosen knowing the client's order, the longest simulated waits were:

| | Pause | Censors | Always `Busy` |
|---|---:|---:|---:|
| The first design | 2,096 ms | 7,546 ms | 5,256 ms |
| Dealing out, before the last rule below | 1,706 ms | 2,466 ms | 2,166 ms |

**The ledger convicts, not a timer.** Timers stretch with each stall, just when the next fault needs finding. So the oldest
parcel at a disperser is held against it once a block made 300 ms after `Dispersed` lacks it, or a later parcel is saved. The
300 ms stretches only with the *least* recent wait, which overload raises and a stall does not.

**A second move needs twice the evidence.** With leaders misbehaving too, clients convicted their honest stand-ins: 87 moves by 45
members, 85 batches a second, and a worst second of 3.8 s. With three times the evidence, and no excuse for a batch that later ones
overtake, it was 49 moves and 2.4 s. But a liar that won a search then kept a transfer over 2 s in `WaitUnderFaultsTest`.
Twice passes that, and has not been tried on real processes.

**No hurry to go back.** Clients returned to restarted dispersers after 8 s, while those were cold, and for 20 s twice as many
dispersers were cutting. The wait is now 45 s. That change was not measured.

## Storage and fetching

**Stand-ins have a claim on the batch rate.** Nineteen liars that each cut two thin batches a second had left them
[almost nothing](bugs/storage.md). They have no claim on bytes: giving them one broke the bound on the total. So 20 flooders that
could really send 80 MB/s would hold the stand-ins under the harvest's rate.

**A fetch does not count on a holder in doubt,** but asks it as well when the trusted signers run out, and now and then
to see whether it has mended. Before, one late answer put an honest signer behind nodes that had no piece at all.

**Gaps are filled late and gently.** Under withholding, 20 honest nodes rebuilt each batch at once, up to 800 pieces a second, in
code that no compiler had seen. Nobody counts on those pieces, so `GapPace` waits 4 to 9 s and then takes about a minute. The
price is that a certificate stays without margin for that much longer. Pieces that a node owes, and a wiped node, do not wait.

The campaign then showed what that costs: nodes that had been paused for 10 s took 53 s to be `ready`, where it had been 17. A node
that was away alone was just as slow, and spared nobody anything. So all who heal now share 80 gaps a second on top of this rule.
That leaves twenty nodes as they were, and makes a lone one whole in about ten seconds.
Our first pace never caught up with liars that kept on withholding: see [the bug](bugs/storage.md#gaps-were-filled-exactly-as-fast-as-liars-made-them).

## Cold starts on a shared machine

Thirty-three JVMs that start together took 16 to 20 cores for 15 to 20 s. Linux shares by thread, so the nodes that carried the
ledger got 11, and every stage took five times as long. The dead had done less harm than the returning.

| | Worst second |
|---|---:|
| As it was | 3.5 s |
| Compiler threads at nice 8 | 3.5 s |
| Gentle healing, cached classes and a native TLS, which landed together | 4.5 s |
| The whole process at idle priority for its first 30 s (`GivingWay`) | 0.7 s in the first 15 s |

This works only where the process may raise its priority again, which takes `CAP_SYS_NICE`, and only among nodes of one session or
control group. **Elsewhere a mass restart on one machine still misses the target.** Nodes with machines of their own do not need it.
It has [since been removed](emulated-links.md#no-privilege).

## A second attack on the lies

At full length the mix of withholding dispersers, equivocating orderers and false roots still missed, at 2,360 ms, all of it in the first
second. We had put that down to ordering being slow. Listing each member's transfers by block, and then logging each decision
of the clients, showed four separate things.

| Found | Change |
|---|---|
| A client that had left a disperser for silence then judged the parcels that it had called dispersed one by one, 250 ms each. One member waited 5.2 s | A conviction voids everything that the disperser took before its strike |
| Stand-ins that were struck during a slow start stayed last in line for five minutes, so a search went to the other preferred dispersers, which were liars too | Coming home pardons those behind |
| Orderers nullified a known equivocator's view, but still voted to notarize its block. With the liars' votes, one of its two blocks got through, and the half that had the other had to fetch it first: 34 requests a node in 10 s | Such a leader's block gets no vote |
| A client waited 150 ms for other executors, although it had asked them long before | It waits one tick |

With the machine to itself, a short trial after the first two changes gave 2.6 s in the worst second, and after the third 1.9 s. We took
that for the cure, and it was luck. With all four, the full-length row gave **4,072 ms** and a shorter run 2,807 ms. Timed alternately on a
slower machine, with the lies held for 15 s, the four changes are worth little:

| | Worst p99, ms | p99 of all, ms | Median, ms |
|---|---:|---:|---:|
| Before, 3543c86 | 4,162 / 3,332 / 3,429 | 3,515 / 2,855 / 2,848 | 745 / 539 / 605 |
| After, 0d9c9a7 | 3,351 / 3,267 / 3,093 | 2,421 / 2,433 / 2,665 | 572 / 326 / 532 |

**Tried and taken back:** judging a parcel by how quick saving was when it was sent, so that a fault's own slowness could not excuse it.
Under overload that convicts honest dispersers, as `FailOverTest.resultsThatComeSlowerThanTheLoadAreNotAskedForAgain` showed at once.
**Rejected on paper:** moving after a fixed 600 ms, whatever the ledger shows. Every stall of ordering would then send all members to
four cold stand-ins.

## The bottleneck is the processors

Only then did we sample the whole machine through the moment of the lies, which should have come first. In cores, of 32:

| | Just before | 1 s in | 25 s in |
|---|---:|---:|---:|
| Storage, without compilers | 3.7 | 7.5 | 13.0 |
| Ordering, the same | 2.8 | 5.8 | 6.1 |
| Executors' and clients' optimising compilers | 1.2 | 7.4 | 0.6 |
| Idle | 17.9 | 2.9 | 4.7 |

The machine is full within a second, and every stage then takes several times as long. Finding the fault takes one slow round, and
saving at a stand-in another. Three things fill it:

- **The liars' own batches.** Nineteen cut two a second each, within their quota, and a thin batch costs all layers as much as a full one.
- **Compilers.** Executors and clients take paths that they never have, and we suppose that this throws away their optimised code.
- **Healing,** from about 25 s on. Each of those batches leaves 20 honest nodes without a piece. The median wait then stays near
  800 ms until the lies end.

With ten orderers lying, a quorum often needs all 21 honest ones, so it also waits for the one that the scheduler served last.

## What is left

Not yet tried: holding dispersers without a claim to one batch a second while the stand-ins serve; putting off the healing of gaps
while the machine is short of time; and rehearsing the paths of a failure before one comes. Flooders with slow leaders took 2.4 s in
one short trial, and have not been timed since. If all four stand-ins lie as well, the next dispersers have no claim, and may get one
batch a second.
