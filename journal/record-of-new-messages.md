# An independent record of the new messages, and of clearing

*Written by a language model that had written none of the code.*

No saved transfer was lost, moved or paid twice, no answer was wrong, and no node exited without cause. There were three finds, all since fixed: two ways for a leader to cost honest leaders their turns, and one missing check of input.
Everything ran on four busy cores, so none of this is a figure of speed, and P19 was not judged on real processes.

## What the changes could break

| Change | Promises at risk |
|---|---|
| The chain's order of leaders, collected votes and coded proposals | No fork, and progress (P2, P3, P7, P17 to P19); catching up (P15); no honest node convicted (P77); the console's leader |
| Promised parcels, and moves between dispersers | One outcome and one payment (P22 to P24, P50, P53); every request ends (P18); floods (P21) |
| Chosen forwarders, and acknowledgements of backlogs | Only recoverable data is ordered, and execution does not stall (P5, P8) |
| Links' buffers, the field and hashing | One root (P4, P10, P78); no crash (P20) |
| The scrubbers | Repair and true readiness (P73, P74) |
| Clearing, and a refusal's step | P120 and P121; P26 to P28, P30, P33, P34, P36, P39, P60, P69 and P70 |

## The record

Two gateways and two folders of commands of one member sent keyed transfers, bulks, holds, bank files, runs, late retries and cancellations, while others read. New to the load were **days of clearing**: eight holds, and then three rival clearings over them, each sent twice at once. One of the three took a unit more than a hold had.
The charter named three dispersers. Nodes were killed, paused and cut off, and their disks were wiped, restored and damaged. The liars were two orderers, one executor, and two holders of 7 or five of 16.

| Run | Commit | Orderers, holders, executors | Minutes | Requests | Settled | Days | Spells of lying | Faults aimed at leaders; dispersers; any holder |
|---|---|---|---:|---:|---:|---:|---:|---|
| 1 | d8bd3a69 | 7, 7, 4 | 9 | 3,952 | 43,190 | 223 | 23 | none; 11; 14 |
| 2 | 07f8020f | 7, 7, 4 | 5 | 2,223 | 12,971 | 101 | 11 | 3; 9; 6 |
| 3 | 246b5b30 | 7, 16, 4 | 9 | 3,807 | 37,157 | 206 | 20 | 12; 6; 10 |
| 4 | 6eaeef95 | 7, 16, 4 | 7 | 2,740 | 17,996 | 111 | 13 | 11; 5; 7 |

Runs 1, 3 and 4 also had a charter, which replaced a node of each layer. The metrics show that votes were collected and forwarders replaced in every run, and, from run 2 on, that parcels moved to another disperser and to the own lane.

| Promises | Verdict | Checks in all runs |
|---|---|---:|
| P1, P2, P14, P92: saved is kept, at its place | held | 178,979 |
| P3, P7: one transfer at a place; in real-time order | held | 143,117; 86,642 |
| P4, P5, P10, P78: one root for a height; audits | held | 17,215; 4 |
| P22; P23, P50: one final answer; paid at most once | held | 205,645; 111,314 |
| P24, P53: refused, expired or cancelled never pays | held | 32,347 |
| P27, P31, P33: balances, time and feeds | held | 223,458 |
| P6, P56; P32: reads are current; and true | held | 9,781; 9,318 |
| P34; P57: statements; the stream | held | 955; 7,643 |
| P120: exactly one rival settles, and its entries are its positions | held | 641 |
| P121: each other rival's refusal names its step and account | held | 1,282 |
| P77: only liars are convicted | held | 20 |
| P15, P18: every request ends, and all become ready | held, with the help below | 12,722 |
| P20: no exit | held in runs 1 to 3, and flagged in run 4 | 4 |

The checker caught 14 of 14 doctored records, in each of runs 1, 3 and 4.

**The console's leader** was compared with the orderers' metrics for 3,593 blocks above height 100, and agreed wherever the orderer was `ready`. It differed five times in runs 1 and 2, each time from an orderer that had just been restarted or wiped. Such an orderer [guesses until it has filled its gap](leader-order.md#what-it-leaves).
In run 2 all three said that they were not ready. Run 1 did not record that, and later runs count only ready orderers.

The recorder had two mistakes in run 1. It misnamed a metric, so its faults aimed at leaders hit nobody. And it took holders 0 to 2 for the dispersers, which were 0, 2 and 4, so some of those faults missed, and no disperser lied.
In run 3 it once waited over 200 s for all holders to be ready together, while faults kept striking them. All became ready later.

**In run 4 the checker flagged 64 exits of one orderer, and the recorder had caused them.** It restored a leaver's backup into the newcomer that had taken that seat. The node refused to start, and said that the data belongs to another key and that it needs an empty folder.
So the last 80 s of faults had one orderer fewer. Its folder was emptied after the load, and it became ready. The run was not repeated.

## As a user

The archive was built from e46340cc, and used through its own command, gateway and TypeScript package.

- **A day** had 3,000 rows in dollars and wheat, among 80 accounts of 40 members. It was saved in two ways: with a byte order mark, a title and quoted thousands, and with semicolons and decimal commas. Both named the one short account and its 125.00.
  The exchange's fund covered it. Two drafts were then submitted at once, and one settled. The other was `hold-spent`, and all 81 balances were exact.
- **Thirty-six bad clearings** at the gateway were refused, and the balances of the four accounts that were watched did not change. They took a cent too much, used a hold twice or after a post, used another's or an expired hold, wrapped around to zero, or passed a limit.
  One of 1,000 positions, sent twice under one key and once under another, settled once. Limited and read-only tokens could not clear, and no clearing could be returned.
- **Statements, feeds, `camt.053`, the SQL table and payees' receipts** showed the net positions. Java and TypeScript verified the files offline, and both refused five receipts whose step, account or role was changed, added or removed.
- **[B2801](bugs/B2801-a-clearing-was-drafted-for-a-missing-creditor.md):** `clearing draft` wrote a draft for a creditor that did not exist, or held another asset. The ledger refused it after signing. On 6eaeef95 the command refuses the missing creditor.

The first build of the archive failed in the training of the class cache, with only a warning, while a network ran on the same cores. The second, on idle cores, succeeded. The likely cause is the training's limit of 120 s.

## Lying with the new messages

These ran in the simulator, with ten orderers and three seeds, on links where a whole large block takes 400 ms. Three liars had a block of 22 kB notarized with four honest voters, and then abstained.

| The lie | The next batch waited, ms | Without the trigger | On 6eaeef95 |
|---|---:|---:|---:|
| [B2800](bugs/B2800-a-large-block-could-still-be-hidden.md): the other three first get a badly signed or rival proposal (d8bd3a69) | 526 to 537 | 123 to 127 | 85 to 91 |
| [B2802](bugs/B2802-one-crowded-voter-let-a-block-be-hidden.md): one of the four voters is crowded, and so passes on no piece (246b5b30) | 518 to 521 | 87 to 90 | 85 to 89 |

In each case two honest turns failed. With a small block neither lie cost anything.

Three liars also sent 94,500 pieces for each seed: of junk and of unsigned blocks, with extreme views, lengths and numbers. No node stopped, and only the liars' own turns failed. Memory was not measured.
The handlers of `SubmitReply`, of guests' submissions, of `WantForwarding` and of a collector's certificates were only read. That showed no way to stop a node or to grow its memory.

## Not tried

- **Coded proposals on real processes.** They need ten orderers, long links and an uncrowded machine.
- 31/60/13, heavy load, several members at once, and so a crowd of guests or a lane with a backlog.
- Lying members, wrong clocks, full disks of nodes, power cuts, recoveries, mixed releases and old ledgers.
- The scrubbers, beyond a few damaged files. The new field and hashing, beyond the honest signatures and the built-in forgeries.
- The archive of 6eaeef95, and every commit after it.
