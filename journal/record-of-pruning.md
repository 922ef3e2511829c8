# An independent record of pruning

*Written by a language model that had written none of the code.*

No saved transfer was lost, moved or paid twice, no answer was wrong, and no honest node exited by itself. There were no finds.
Every network was 4/4/4, with two archivers, volumes of 16 blocks and `--keep 5`, on four busy cores. So nothing here is a figure of speed.

## What is promised

- Version 3 alone deletes nothing. Nothing goes before `--keep`, or before enough archivers or holders have read it back (P76, [the manual](../docs/pruning.md)).
- Old keys, bank files, runs, ids, feeds and statements keep their answers, and "pruned" never reads as "absent" (P22 to P24, P33, P34, P42, P50, P66, P82).
- `audit` gets the same roots (P78). Lost disks are refilled, even a whole layer's (P15, P85, P86), and a charter loses nothing (P92).
- Hints, missed pieces, notices, manifests and shards may all be false (P4, P10, P20).
- A bulk of operations pays once, and only within its token's rights (P50, P51, P53, P54, P60, P104).

## The record

Two gateways and two folders of commands sent keyed transfers, bulks of transfers and of operations, holds, bank files, runs, late retries and cancellations, while others read.
Nodes were killed, paused and cut off. Their disks were wiped, rolled back, damaged and filled. Charters changed the archivers and replaced nodes.
At the end of each run, a gateway with no cache repeated up to 400 old requests.

| Run | Code | Minutes | Requests | Settled | Spells of lying | Charters | Oldest block of an orderer; an executor; the height |
|---|---|---:|---:|---:|---:|---:|---|
| 1 | 3b65062d with 2f5aa50c, from a checkout | 10 | 3,917 | 41,020 | 15 | 2 | 4,097; 2,385; 4,267 |
| 2 | 250bfbf3, the installed release | 9 | 3,831 | 42,828 | 9 | 3 | 2,977; 1,057; 3,152 |
| 3 | c9dffbf3, from a checkout | 1 | 290 | 2,791 | 5 | 0 | only orderers and holders could prune so soon |

| Promises | Verdict | Checks in runs 1 and 2 |
|---|---|---:|
| P1, P2, P14, P92: what was saved is at its place | held | 146,067 |
| P22, P50: one final answer | held | 181,072 |
| P23, P41, P42, P50, P66: paid at most once | held | 83,848 |
| P24, P52, P53: what was refused, expired or cancelled never pays | held | 38,739 |
| P27, P31, P33: balances and feeds | held | 206,052 entries |
| P6, P56; P10, P32: reads are current; and true | held | 5,290; 5,000 |
| P34; P82: statements; unused keys | held | 500; 290 |
| P50: old requests at a gateway with no cache | held | 800 |
| P4; P78; P36: one root; audits; old receipts | held | 10,396; 2; 12 |
| P15, P18, P20: every request ends, and all become ready | held | 7,748 requests |

Every check held in run 3 too. The checker caught 10 of 10 doctored copies of run 2. Run 1 was ended early, since a mount of the test kept `amend` from deleting a retired node's folder. A third charter then failed because no node answered in time, probably since the cores were overloaded.

## Liars

Besides [the scripted ones](../docs/liars.md), a holder and an archiver lied in the new messages. They claimed to have read back all volumes, and sent manifests with wrong lengths and hashes, spoiled shards, endless answers, false old transactions and false missed pieces.
The liars' logs count at least 1,153 false parts of shards, 715 false transactions, 756 false notices of archivers, 399 of holders, and 332 messages of false missed pieces. **Only 33 messages of false hints were counted,** since the load was light.

In one run, 34 void batches were pruned. Three holders then lost their disks in turn. All executors then lost theirs at once, beside the lying holder. Pruning was then ended, and an orderer and a holder were wiped. Every bulk kept its answer, and three audits reached the sealed root.
In that run nothing was ordered for two minutes, while one holder was down and another was ignored for a bad signature. That is two faults of four.

## A ledger of release 0.4.0

It was opened with the installed release, on the code of run 1. Version 3 deleted no file, and neither did a charter that keeps a day. After each of these steps, 26 old keys, a bank file, a run, a trade, a feed and an expired id gave their first answers, and `statement` and `audit` passed:

1. It pruned.
2. A node of each layer was rolled back to version 2's disk, one of each was wiped, and both archivers were changed.
3. All executors were wiped.
4. All orderers were wiped, and the members recovered ordering.
5. All holders were replaced.
6. Pruning was ended.

The first step was repeated on the code of run 2. There, no executor pruned while one of the two archivers was down.
Two of the script's own checks were wrong. One counted drafts as files. The other sent one id under a new key each time, which makes a new body, and so rightly got a conflict.

A wiped orderer also became ready after a charter had raised `--keep` above the age of what its peers had pruned. It took those blocks from the archivers.

## Bulks of operations

On the code of run 1, 20 requests were beyond a token's rights or limits, or malformed, and each was refused. A daily limit held across two gateways. A key with another body paid nothing, and of two bodies that raced for a key, one paid.
A gateway was killed during four bulks of 4,000 transactions. Three then settled once each, and the fourth was cancelled and paid nothing.

## Not tried

- 31/60/13, volumes of true size, wrong clocks, and a heavy load.
- A liar aimed at the orderers' wait for a late block, or at the batches that a deferral names. False promises of a backlog were told only 12 times.
- The same manifest or the same archived file damaged on several nodes at once.
- Mixed releases, and the upgrade of a payer from 0.2 on a pruned ledger.
