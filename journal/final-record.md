# The last independent record of 0.5.0

*Written by a language model that had written none of the code.*

No saved transfer was lost, moved or paid twice, no answer was wrong, and nothing exited by itself. There were two finds, one about disks and one about waits.
All the cores were saturated by other tests throughout, so nothing here is a figure of speed, and **the bound of P19 was not judged**. Each run was made once.

## What is promised

- The brief promises that saved transfers are never lost or reordered, that honest executors agree, that only recoverable data is ordered, that reads reflect what was saved, and that missing quorums only delay (P1 to P7).
- [The manual](../docs/promises.md) adds that a third of each layer may lie, and any node may fail (P8 to P21, P72 to P78). It states the rules (P22 to P41), paying once (P42, P50 to P53, P66, P81 to P83), and what a gateway's answers mean (P52 to P65).
- Its promises on banks, tokens, epochs, upgrades and whole lost layers were left to [the earlier records](record-of-pruning.md).

## The records

Two gateways, two folders of commands and two processes of the Java client sent keyed and plain transfers, bulks, holds, bank files, runs, duplicates, late retries and cancellations, while others read. The Java processes each spoke for nine members.
Nodes were killed, paused, cut off and wiped. Gateways and Java processes were killed, and lost their caches of keys or got old ones. Every ledger pruned, and had a capacity of 30,000.

| Run | Code | Nodes | Liars | Seconds of load | Requests | Settled | Lost or old disks |
|---|---|---|---|---:|---:|---:|---:|
| 1 | fc8872edb | 31/60/13 | 10, 20 and 4, and six members | 480 | 2,320 | 40,720 | 32 |
| 2 | 7d555eddc, the installed release | 4/4/4 | none, as a release has none | 480 | 1,817 | 33,523 | 9 |
| 3 | 7d555eddc | 4/4/4 | one in each layer, and three members | 122 | 285 | 5,711 | 3 |

**In run 1** the liars drew new lies every half minute, and their counters show that all 18 kinds were told. Four of the nine dispersers were among them.
All 34 lay at once for 176 s. For the rest, up to six of them were wiped and came back honest, and honest nodes were then wiped in their place, so that no layer passed a third.
By the recorder's mistake, the gateways' member was also one of the lying members. **Run 1 is not of the final code:** the clients' sending and the executors' fetching changed after it.

| Promises | Verdict | Checks in run 1 | In run 2 |
|---|---|---:|---:|
| P1, P2, P14: what was saved is at its place | held | 87,873 | 51,387 |
| P3, P7: one transfer at a place; in real-time order | held | 85,143; 38,244 | 43,146; 28,969 |
| P4, P10: one root for a height | held | 4,640 | 2,841 |
| P5, P78, P81: an audit of the pruned ledger reaches the sealed root | held | 1 | 1 |
| P6, P56; P10, P32: reads are current; and true | held | 3,118; 3,002 | 2,982; 2,946 |
| P22, P50: one final answer | held | 92,080 | 58,393 |
| P23, P41, P42, P50, P66: paid at most once | held | 40,720 | 33,523 |
| P24, P52, P53: what was refused, expired or cancelled never pays | held | 4,745 | 7,553 |
| P25, P26; P30: whole and as asked; holds | held | 40,741; 64 | 33,541; 34 |
| P27, P31, P33: balances, time and feeds | held | 81,482 | 67,076 |
| P34; P57; P82: statements; the stream; unused keys | held | 149; 2,050; 116 | 16; 694; 36 |
| P40; P52: exit codes; statuses | held | 46; 2,990 | 29; 8,193 |
| P17: something is saved in each 10 s with all liars and no other fault | held | 5 | none |
| P77: only liars are convicted | held | 112 | none |
| P15, P18, P20: every request ends, all become `verified`, and none exits | held | 2,320 | 1,817 |
| P19: the bound on the wait | not judged, but see B3161 | | |

Every check held in run 3 too. It had so little processor time that it was cut short from 200 s, its liars' counters were not read, and its slowest request took four minutes. The evidence convicted a holder, an executor and two members, all liars.

The checker caught 17 of 17 doctored copies of runs 1 and 3, among them a lost transfer, a second payment, a stale read and a second root.
Of run 2 it caught 16. The other had altered a retry, which the check of order does not look at, and it was caught once it altered a first answer.

**`pay` under kills.** In run 2 it was killed 16 times, but never half way through its rows. So the installed release also paid one run of 24,000 rows, from two folders, with the file shuffled each time.
It was killed with 1,157, 3,320, 3,686 and 4,717 rows paid, once in both folders at once, and an executor was killed meanwhile. A last try exited with 0. Every row was in the payee's feed once, with the id and height that the report gave.

## A member that stays with a lying disperser

In run 1, one honest member waited 10 to 13 s for most transfers for six minutes, while another waited about 1 s. Its callers gave up after 1 to 30 s and tried again, and their slowest request took 280 s, which includes its time in the recorder's own queue.
Its disperser and the next one both lay. This is B3161.

The first guess was a queue in the member's own lane, and the second that abandoned batches had filled the holders' quotas. Five trials showed neither, though the second proved to be a bug of its own, B3120.
A sixth, at 31/60/13 on e2a26caeb, had the clients' counters. While its disperser cut void batches, the member waited 14 to 22 s. Over 113 s, one of its processes copied only 49 of about 450 transfers to its own lane, and put every departure down to its crowded machine.
P19 allows for a longer wait on a crowded machine, but gives no figure.

## Half an hour at 15,000 a second

This ran on dae879ecd at 4/4/4, with 2 million accounts, two archivers, `--keep 300` and volumes of 512 blocks. **Signatures were shared,** since the cores could not carry one for each transfer: a first try fell 1.7 million behind in five minutes.
The executors' heaps started at 1,400 MB, to fit the machine. All 27 million transfers were answered. The machine then had under 20 GB of disk left, so the run was stopped while it read the final balances, and **its history was not checked.**

| MB, unless it is a count | Minute 7 | 15 | 22 | 30 | Levels off |
|---|---:|---:|---:|---:|---|
| Archiver: least heap after a collection | 1,215 | 1,290 | 1,283 | 1,287 | yes |
| Archiver: resident | 2,626 | 2,697 | 2,759 | 2,791 | nearly: 6 MB a minute since minute 15 |
| Other executor: resident | 2,655 | 2,683 | 2,698 | 2,732 | nearly: 3 MB a minute |
| Holder; orderer: resident | 483; 207 | 392; 212 | 401; 215 | 351; 206 | yes |
| Descriptors of an archiver | 216 | 244 | 256 | 289 | **no** |
| Descriptors of another executor; a holder; an orderer | 197; 228; 153 | 199; 250; 153 | 211; 255; 153 | 210; 209; 155 | yes |
| Orderer's disk | 3 | 3 | 3 | 2 | yes |
| Other executor's disk | 803 | 1,526 | 2,690 | 2,654 | **no** |

The waits come from the transfers outstanding, divided by the rate. Their median was 0.53 to 0.56 s in each five minutes from the fifth to the 25th, and 1.6 s in the last five, when a full-size network ran on the same machine.

The archivers had filed only 6 of 19 volumes of results, so the other executors could not prune the rest. That is [B3160](bugs/B3160-filing-fell-behind-on-a-crowded-machine.md). **The run was not repeated after its fix.**

By the volumes that were filed, a byte of transactions leaves 2.02 bytes on the four holders together, and none on the orderers. Each archiver keeps 0.11 of results, about 0.04 of ids, and 0.23 of index.
That is 2.3 in all, or 2.8 with the indexes. It does not carry over to 60 holders, whose code is another.

## The campaign at 31/60/13

It had 18 shared cores, and so less than its usual 5,000 a second. **`crashes`, `lies` and `wipe-all` were not run,** and no part ran on the final commit.

| Part | Commit | Rate | Result | Transfers | Longest time until whole |
|---|---|---:|---|---:|---:|
| `storms` | 30eecbeed | 2,000 | passed | 1,402,433 | 146 s |
| `members` | 6239f48f2 | 2,000 | passed | 261,244 | 26 s |
| `disks` | e2a26caeb | 1,000 | passed | 452,993 | 100 s |

## The scripts of 0.4.0's bugs

None showed its bug. **The whole set did not run on the final commit,** for lack of processor time.

| Bugs | On d710877b4 | On 7d555eddc |
|---|---|---|
| B2701 | right | right |
| B2702, B2703 | not run | right |
| B2704 | could not tell | could not tell |
| B2705, B2708 | right | right |
| B2706, B2707, B2709, B2710 | right | not run |

B2704's script no longer compiles, since `GranaryClient.connect` now takes a `DirectorySource`, as the changelog says. A copy with only that change was right on d710877b4.

## Not tried

- The TypeScript client, tokens, routes, clearing, charters, recoveries, old ledgers and mixed releases.
- Wrong clocks, slow links, full or damaged disks, and power cuts.
- Liars that were written against the last changes. Only the scripted ones ran.
- A run of `pay` with edited rows, and a load of more than about 100 a second in the records.
