# An independent record before release 0.5.0

*Written by a language model that had written none of the code. Run 1 is of 49d1e1ad, and runs 2 and 3 are of ba5f8bec.*

No saved transfer was lost, moved or paid twice, no answer was wrong, and nothing hung or exited by itself. Real processes ran at 4/4/4 on four busy cores, so none of this is a figure of speed.

## The record

Two gateways and two folders of commands sent keyed transfers, bulks, holds, bank files, late retries and cancellations, while others read. New to the load were daily limits (one with a midnight in the run), rival returns, drafts with deadlines, an issuer's freezes and consent, lists, bulks with a bad payee, rival bodies under one key, and requests that were abandoned after `"sent": false`.

| Run | Minutes | Requests | Settled | Faults, besides kills, pauses and cuts |
|---|---:|---:|---:|---|
| 1 | 13 | 5,383 | 43,971 | 17 spells of lying in all layers; wiped, restored, damaged and full disks; two charters |
| 2 | 11 | 2,935 | 19,013 | 14 spells of lying; the same faults of disks; one charter; 150,000 accounts |
| 3 | 5 | 1,656 | 9,878 | no liars; three recoveries; all executors wiped; all holders salvaged; 150,000 accounts |

All executors were killed together 11 times.

| Promises | Verdict | Checks |
|---|---|---:|
| P1, P2, P14, P92: saved is kept, at its place | held | 124,549 |
| P3, P7: one transfer at a place; in real-time order | held | 103,336; 59,775 |
| P4, P5, P10, P78: one root for a height; audits | held | 10,493; 3 |
| P22; P23, P50: one final answer; paid at most once | held | 148,952; 72,862 |
| P24, P53: refused, expired or cancelled never pays | held | 28,138 |
| P27, P31, P33: balances, time and feeds | held | 145,862 |
| P6, P56; P32: reads are current; and true | held | 4,502; 4,100 |
| P40, P52: `"sent": false` never pays; leaves the key unused | held | 957; 611 |
| P51; P54: rival bodies; bulks with a bad payee | held | 399; 180 |
| P103; P104: the issuer's say; daily limits | held | 760; 987 |
| P105; P106; P107: drafts; returns; lists | held | 318; 430; 295 |
| P15, P18, P20: every request ends, and all become ready | held | 9,974 |

The checker caught 18 of 18 doctored records. The recorder itself had three mistakes:

- Run 1 opened the issuer's accounts under a key that the gateways lacked, and asked wrongly for drafts' signatures. The checker flagged 432 answers of `missing-signer`, which were all right. So that run says nothing of drafts, or of payments beside freezes.
- Run 2 returned one unit to an account whose feed it had not read, so the sums were one short. The feed was then read from the resumed ledger, and had that entry.
- One doctored record was missed, since it altered a retry, which the check in question does not look at. It now alters a first answer.

## Lying with the new messages

- **On real processes,** a node of each layer, two members and an observer sent deferrals, pauses, stripes, link signals, false progress, list requests with extreme fields, and signed false lists. No honest node stopped, every list was right, and 3,871 of 3,871 payments settled. An observer's `Submit` did not run, and a member's did.
- **One flipped byte** in two closed files of a node of each layer was repaired before that node said `verified`, and no leaver was seen retired over it. The disks were small, so no node was seen `ready` and unverified.
- **In the simulator at 31/60/13,** 10 orderers, 19 holders and 4 executors abused the same messages and forged bulk answers. Every transfer was saved, and no view timed out at the orderer that was watched. This was one seed, at 40 transfers a second.

## Leads, and what was not tried

- In that simulation the longest wait was 2.2 s, when two executors and a wiped holder returned beside all the liars. Without the false progress, or without the flood of stripes, it was 0.7 s. The cause is not known.
- From reading only: `PieceRepairer.keep` compares repairs by value. If the same item were queued again after `abandonAll`, an old result could end the new repair, and `rebuild` would then throw. Repairs have since been compared by identity, with no test.
- Not tried: real processes at 31/60/13, a load that fills the leader's window for excess traffic, large disks, power cuts of real disks, wrong clocks, routes, and mixed releases.
