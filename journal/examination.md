# The independent history check

This is a black-box check of a recorded history, in the manner of a Jepsen test. A model that wrote none of the ledger listed what the requirement, [the promises](../docs/promises.md), [the bound on the wait](../docs/bounded-wait.md) and
[SECURITY.md](../SECURITY.md) claim. It then recorded what clients sent and got back while nodes crashed or were Byzantine, and compared that record
with each promise. Two checkers did that: `granary check`, and `scripts/examine`, which shares no code with the ledger. `storms`, `members`, `lies` and
`crashes` are [parts of the fault campaign](../docs/campaign.md#parts).

**The code judged is `a6d7bd4`,** at 31/60/13 with 2 million accounts, a signature for each transfer, 20 trades and 200 reads a second.
None of it has been repeated on later code, but [most of what it left out was run afterwards](#run-afterwards).

**Every one of 4.5 million transfers and 15,644 trades got a proven outcome, and the campaign found no wrong answer.** But:

- The second checker made three objections in `storms`. They are [very probably its own mistake](#what-failed), and that record was not kept.
- **Waits exceeded the bound** in two scenarios and after one outage, on a saturated machine.
- It reached no verdict on lost disks, and did not run most of `crashes`, for lack of time.

## What was run

```sh
./granary campaign --size full --rate 7500 --only storms --out storms && scripts/examine storms/storms
./granary campaign --size full --rate 5000 --only members --out members && scripts/examine members/members
./granary campaign --size full --rate 5000 --only lies --out lies && scripts/examine lies/lies
./granary campaign --size full --rate 5000 --only kill-ordering,pause-ordering,isolate-ordering,kill-leader --out crashes
scripts/examine crashes/crashes
```

Each ran once. All 104 nodes and 45 clients shared one machine of 32 cores, an AMD EPYC, which was 40 to 50% busy before any fault. It barely
carried 7,500 a second after the last scenario of `storms`, so the other parts ran at 5,000.

| Part | Scenarios | Took | Transfers | Trades | Blocks audited | Longest until whole |
|---|---:|---:|---:|---:|---:|---|
| `storms` | all 8 | 10 min | 2,824,037 | 7,470 | 3,305 | 106 s, `kill-everything` |
| `members` | all 3 | 2.5 min | 205,166 | 1,008 | 631 | 1.9 s, `member-bad-encoding` |
| `lies` | all 17 | 5.5 min | 1,174,948 | 5,625 | 2,565 | 17.5 s, `sign-without-storing` |
| `crashes` | 4 of 10 | 2.5 min | 314,778 | 1,541 | 887 | 7.9 s, `kill-ordering` |

**Begun and not judged:** `wipe-ordering`, `rollback-ordering`, `wipe-execution` and `rollback-execution`, at 5,000 a second. All four ended, and all 104 nodes
were `ready`. Its time on the machine ran out during the audit, before the record was written, so neither checker saw it.

**Not run:** `wipe-storage`, `rollback-storage`, `wipe-all`, the six crashes of storage or execution alone, the check of the gateway, and any rate above 7,500.

### Run afterwards

The protocol's author ran these once each on `c7627be`, at 5,000 a second on a Xeon of 32 cores. Both checkers passed both records, and no wait was over the bound.
`wipe-all` has still not been run since there are lanes.

| Scenarios | Transfers | Worst scenario's p99 | Longest until whole |
|---|---:|---:|---|
| Wiping and rolling back a third of each layer, in turn | 1,064,125 | 1.24 s | 58 s, `rollback-storage` |
| Killing, pausing and isolating a third of storage, and of execution | 1,115,884 | 1.03 s | 58 s, `kill-storage` |

## The promises

A name in *italics* is a check of `scripts/examine` (last in `7a4331f7`), and the number is how many cases it judged in the four parts.

| Promise | What in the record confirms it |
|---|---|
| No saved transfer is lost | *never-lost*: after each part, all 2 million balances are what the receipts add up to |
| No saved transfer is reordered | *never-reordered*, 4.3 million: above every height that anybody had seen when it was sent. *one-to-a-place* |
| Honest executors have the same root at every height | *identical-roots*, 72,634 signed roots; the audit agrees with them |
| What is ordered can be recovered | The audit rebuilt every batch from storage, after its lies |
| A read reflects all that its reader saw saved | *read-reflects-saved*, 201,774 reads, pages and statements |
| A read is true, and at most 30 s old | *read-is-true*, 152,164; *read-is-fresh*, 251,384; *record-is-true* |
| Without a quorum it waits, and never forks | *no-quorum-no-save*, 329,421 (a transfer counts once for each fault in force) |
| With its quorums it goes on | *goes-on-with-quorum*, 38 faults. Over 43,000 new transfers were saved during each such scenario |
| Every transaction ends with a proven outcome | *has-outcome*, 4.5 million, the lying members' own included. No transfer expired |
| A retry or a watcher gets the same outcome | *retry-same-receipt*, 180,788, of which 240 after the id window; *trade-one-outcome* |
| An id runs at most once, also when it goes through two lanes | *id-runs-once*, 4.3 million; *conflict-has-winner* |
| Nothing runs that nobody sent, and a void batch runs as empty | *nothing-unasked*, 3.3 of 4.4 million places. The rest lay within 35 s of a lie that cuts valid junk |
| A transfer settles exactly if the rules say so | *exact-verdict*, 4.3 million |
| It runs only in its window. Ledger time goes forward, at most 1 s ahead | *runs-in-its-window*, 469,191; *time-goes-forward*; *time-not-ahead*. All clocks here were one clock |
| A trade runs whole or not at all, by the right keys, and assets add up | *all-or-nothing*, 7,963; *refusal-changes-nothing*; *owner-signed*; *frozen-stays-still*; *conserved-by-asset* |
| A hold pays no more than it holds, ends once, and expires on time | *hold-used-once*, 592; *hold-expires-on-time*, 859; *hold-on-file*, 5,283, with the three objections below |
| A feed has every entry once, in order. A statement is exact | *feed-no-gap-or-repeat*, 469,191; *feed-is-complete*; *page-is-full*; *entries-add-up*; *entries-are-chained*; *statement-is-exact*, 2,982 |
| Ordering carries only certificates | The orderers' bytes by kind of message have no batch and no piece |
| An outage brings no flood of copies | In `storms`, the lanes that never lied dispersed 1.02 times the transfers' bytes |

## The wait

The checker compares the first sending of each id by an honest member with [the bound](../docs/bounded-wait.md), from when it fell due. It allows 0.52 s for
execution, and takes k to be the number of faulty orderers, since the record names no leaders. That makes 2.22 s with none, and a generous 4.22 s with ten.
The record cannot show whether honest messages kept to δ, so the figures are always printed, and `--timely` makes them the check *wait-is-bounded*.

| Scenario | Bound | Transfers | p99 | Longest | Over the bound | Processors busy, during and after |
|---|---:|---:|---:|---:|---:|---:|
| `together-pause` | 4.22 s | 448,089 | 1.93 s | 2.72 s | 0 | 56%, 83% |
| `together-withhold` | 4.22 s | 92,753 | 1.88 s | 2.46 s | 0 | 85%, 86% |
| `together-forge` | 4.22 s | 94,296 | 3.08 s | 3.76 s | 0 | 84%, 84% |
| `together-kill` | 4.22 s | 543,821 | 6.42 s | 9.16 s | **40,177** | 54%, 90% |
| `storms`, outside its scenarios | 2.22 s | 21,491 | 67 s | 69 s | **15,474** | |
| `member-bad-encoding` | 2.22 s | 49,034 | 3.49 s | 5.26 s | **5,568** | 88%, 86% |
| `member-flood` | 2.22 s | 39,405 | 0.97 s | 1.24 s | 0 | 77%, 71% |
| `member-hoard` | 2.22 s | 38,787 | 0.37 s | 0.47 s | 0 | 66%, 50% |
| All of `lies` | 2.22 or 4.22 s | 1,116,277 | 1.27 s | 1.95 s | 0 | 48 to 91% |
| The four of `crashes` | 2.22 to 4.22 s | 299,151 | 0.84 s | 1.63 s | 0 | 50 to 84% |

So `storms` and `members` would fail with `--timely`. The worst of `together-kill` came as 33 processes restarted on the one machine. The waits outside
the scenarios are mostly of transfers that fell due just after an outage was called over, while a backlog remained. `member-bad-encoding` has no such excuse: fourteen
members alone did it. A saturated machine is the likely cause of all three, but that was not shown, and it needs a run on separate machines.

No bound holds without a quorum. The three `no-quorum` outages of 10 s gave a p99 of 12 to 18 s, and `kill-everything` one of 138 s.

## What these records cannot show

| Promise | Why not | What tests it |
|---|---|---|
| Saved means a finalization and five matching roots. No proof shows a second outcome | The record has outcomes, not signatures, and only the Java client's | `AnswersTest`, `ProofsTest`, `VerdictsTest`, `verdicts.test.ts` |
| Nothing is ordered without a certificate | Clients see no certificates. The audit checked each, and `uncertified` was told and caught | Simulator `OrderedCertificates` |
| No block overdraws a reservation, and no hoard overruns a heap | The record has no weights, and a flood or hoard of 10 s fills no bound | `HoardTest`, `BadProposalTest`, `scripts/fill-bounds` |
| What a message can cost is limited | Clients see only that they were still answered | `CostlyRequestsTest`, `ClientLimitsTest` |
| The bound holds with lying members and a third of each layer together, and over long links | No scenario combines them, and all links were loopback | [The search](attack-search.md) |
| A release that cannot read its data deletes nothing | No data was made unreadable | `BadReleaseTest`, `UnreadableDataIT` |
| A node with an old or empty disk catches up before it votes or answers, even on a day of history | Only one executor lost its disk in a judged part, in `execution-bad-snapshot` | `DiskLossTest`, `RollbackCheckTest`, `spec/` |
| What was synced survives a power cut | SIGKILL keeps unsynced writes | The simulator |
| A transfer that outwaits its window is `expired`. An ended hold is forgotten beyond its member's limit | The runs are too short | `OutcomesTest`, `DayLaterTest` |
| No honest node is convicted | The record has counts of blame, and no names | Simulator `FairBlame` |
| `pay` pays no row twice; a draft says what it does | Those commands were not driven | `SettlementIT`, `DraftTest` |
| 15,000 a second, with bursts of 40,000 | Not on this machine | [Performance](../docs/performance.md) |

## Can the checks fail?

`--doctor` loads a good record, falsifies it in memory, and demands that the check meant for that falsehood objects: a saved transfer undone, an
overdraft settled, an entry dropped from a feed, a wait of five seconds. All 36 checks objected on the record of `storms`, where *hold-on-file* was objecting already. After its
correction it caught its forgery on a small record that it otherwise passes.

### Since there is one register

The checker was brought up to the formats from the documents, and then judged two records of a 4/4/4 network on a shared machine, once each. It passed
`campaign --short`, with 7,345 transfers and 918 trades, and caught all 40 forgeries of that record. It passed `bench --rate 200 --duration 10 --lien-trades 50`.
Such a run has no feeds, so there the final register must have every balance that the trades add up to. Neither run ended enough holds for one to be forgotten,
so that rule has only met a forgery.

`scripts/examine-gateway` needed no change. It passed on a 4/4/4 network, with 6,804 keys, 73,738 entries and 24 kills of the gateway, and caught its 7 forgeries.

## What failed

**In `storms`, *hold-on-file* objected three times,** first to a hold whose id is from the last seconds of the run. The benchmark reads the final register, and
then follows the feeds a little further. The checker took a hold that expires in between for one that had ended in the register too. It now demands that such a
hold is still open there, with all that remained of it. `granary check`, which also replays the whole register, had no objection. The record of `crashes` has this very
case, an expiry at height 889 with the register at 887, and passes. But the record of `storms` went with its machine, so the corrected check never judged it.

`storms` was run again at `bc8212f`, at full size and 7,500 a second, on a machine that was also building. Of 2,422,099 transfers none broke a promise, the audit agreed, and all 34 checks passed, *hold-on-file*
on 2,111 records. Every read was answered. After everything was killed the p99 was 69.5 s.

## No promise broken, but worth knowing

- After everything was killed for 10 s, nothing was saved for 36 s. The restarted network then saved only about as much as was offered, so its backlog of a minute
  stayed until the load stopped. The campaign called it whole all the same, since it counts answers against what was due when the nodes were `ready`.
- In `storms`, 5,255 of 89,261 reads got no answer in their 90 s, and 1,037 reads of the register and 75 statements none in their 30 s. The campaign does not demand them.
  The cause was not found. In the other parts every read was answered.
- The process that holds the 45 clients reached 76 GB in `storms`, and at most 6 GB in the other parts. [B220](bugs/B220-memory-after-outage.md) has the cause.
- In every part, at least 84% of the transfers went through the members' own lanes, so these runs say little about the shortcut.

## The check before there were lanes

At `f0959e0`, `storms`, `lies` and `disks` passed at 15,000 a second, with 24.4 million transfers. In `wipe-execution` an executor took 328 s to be `ready`,
through [a defect](bugs/campaign.md#at-15000-a-second) that is fixed. The gateway was checked then, with `./granary up --liars && scripts/examine-gateway --out gateway.jsonl`.

### Through the gateway

This was a 4/4/4 network at `88fbc7f`, whose nodes are those of `f0959e0`. Sixteen callers paid with idempotency keys, singly and in
bulk, sometimes twice at once, and repeated old keys. The gateway got SIGKILL 20 times. Meanwhile each executor in turn gave stale
answers, nodes of every layer lied, paused and lost their disks, ordering lost its quorum, and all twelve were killed. Of the tries to
pay, 32,336 found the gateway dead or were cut off, and 172 were answered `unknown`.

| Promise | What in the record confirms it |
|---|---|
| A key pays once | *paid-exactly-once*: the feed's 91,230 new entries are exactly those of the keys that settled |
| Its outcome is final, and comes in the end | *key-has-one-outcome*, 11,029 repeats; *every-key-ends*, 8,296 keys |
| It cannot be used for another request | *key-not-reusable*, 822 |
| A read is true, and reflects all that the gateway has shown, across restarts | *read-is-true* and *read-reflects-shown*, 17,762 each |
| The stream resumes with no gap and no repeat | *stream-no-gap-or-repeat*, 176,219 |

A trial run on earlier code passed too, with 23 kills. One more run came just before this one on the same network, and **its verdict is
not known**: the reviewer discarded its output by mistake, and then overwrote its record.
