# The promises, checked on real processes

## On `edbccf15`, which has the last change of the product

**The record's check held.** One storm like those [below](#on-16c4952f-among-liars-and-wrong-clocks) ran for four minutes, with 7,909 settled payments, and none of its 76 checks objected. The bugs' scripts were not run again on this code.

## On `9777eef2`

The three scripts of B2120 and B2129 that lacked a verdict all find the product right. B2120's `recovery-from-a-fork` had to be adapted.
Unchanged, it cannot build its fork, which was wrongly put down to a busy machine. Since B2210 its orderers notice that their folders are copies, and the losing branch stays at its first height.
With their `origin` files deleted, as if whole machines had gone back, they fork, and the recovery succeeds.

## On `bf46bba2`

**The record's check held.** One storm like those [below](#on-16c4952f-among-liars-and-wrong-clocks) ran unattended for five minutes, with 8,241 settled payments, and none of its 75 checks objected.

**Of the 100 scripts that showed B2001 to B2154 at `936464d3`, 97 found the product right, and none showed its bug.** The other 3, of B2120, B2129, gave no verdict before the run was stopped for time.
On `0bf96ffd` all had ended. Of those, 99 found it right, and B2120's could not build its fork.

The scripts are not part of the project. Four were first adapted, and a model that did not adapt them found them as strict.

| Script of | Change | Unchanged, on `0bf96ffd` |
|---|---|---|
| B2040, for `follow` | Its second office has no `nodes` folder, since a copy with nodes is now a ledger of its own | No verdict |
| B2046 | The TypeScript client is given `member`, as the changelog says | **It showed its bug:** a cancelled key is `unknown` |
| B2069 | It reads the whole rule of the alert, which has grown | No verdict |
| B2091 | The edit has `--replaces 1`, as the changelog says | No verdict |

## On `16c4952f`, among liars and wrong clocks

A model that wrote none of the code recorded and judged these runs, on 4/4/4 and four saturated cores, with a checker from outside the project. **It saw no promise broken.**

- **S** is six recorded storms, whose counts are summed. Five had a liar in each layer, kills, pauses, cuts, lost disks, wrong clocks and a failing SoftHSM.
- **R** is arbitrary transactions in those storms, through the TypeScript client.
- **B** is 160 single cases, without liars.

Three of its checks failed, and were changed. A gateway whose clock was slow refused two statements as lying in the future, which the assumptions allow. PostgreSQL once never started under a faked clock.
An audit reached the sealed root and ended with 1, which by the code means that the liar's root differed. That record was deleted before anybody confirmed it.

Aimed tries by two other models on the same commit gave these verdicts, mostly from one run each.

| Verdict | Promises |
|---|---|
| Held on full ext4, xfs and btrfs disks, power cuts of the file system, and restored snapshots | P16, P40, P59, P62, P72, P75, P80, Q59, Q66 |
| Held between gateways and nodes of two releases, under kills | P45, P50, P53, P66, P101, Q79 |
| Held in the ceremony, and in recoveries during the upgrade from 0.2.0 | P22, P30, P36, P79, P85, P88, P89, P92 |
| Held against retired orderers' keys, and 5,048 tampered replies to TypeScript | P95, P48 |
| **Broken** | P18 and P21 (B2570), P48 and P100 (B2546), P94 and Q21 (B2523), P74 and Q67 (B2560), Q74 (B2500) |

The drills of `scripts/nemesis`, with seed 41, passed on the same product, and each of their forgeries was caught.

### Held

| Promises | Evidence |
|---|---|
| M1 M2 P1 P2 P87 | S: 68,697 answers of settled are in the final feeds, at their places |
| M3 P4 | S: 7,472 sealed roots agree; five audits from genesis passed. The sixth reached the sealed root but ended with 1, as told above |
| M5 P6 P56 Q24 | S: 7,308 gateway reads and 10 commands' reads above their floors, beside a lying executor |
| M6 P3 P7 Q1 | S: 51,323 checks of one transaction at a place, 31,205 of real-time order, with quorums lost and cores saturated |
| M8 M13 P10 P14 P17 | S: one liar in each layer at once, with kills, pauses and cuts of any node. No wrong answer, and payments went on |
| P18 P20 P72 P59 Q46 | S: 6,070 requests ended; all nodes and gateways became ready; no exit unasked; key caches were deleted, damaged, old or a sibling's |
| P22 P37 | S: 101,994 final answers alike, also after clocks had gone 80 days forward; 1,273 TypeScript repeats. No forged proofs but the liars' |
| P23 P55 | S: 61,865 ids ran once, with rival bodies. B: a paid id under a new key after its window is `look-up` |
| P24 P53 | S: 20,334 checks that the refused, expired or cancelled never paid; 1,046 deadlines |
| P25 P26 P28 P29 Q14 Q16 | R: 5,557 arbitrary transactions with arbitrary signers had the outcome of the checker's own model of docs/ledger.md. S: 1,395 refusals right at their places. Not `register-full` or `not-claimant` |
| P27 Q18 | S: 124,392 entries chain and are numbered, and money is conserved. R: overflow refused |
| P32 | S: 7,633 reads true at their heights; fresh at the gateways with a right clock |
| P34 Q55 P69 | S: 607 statements and 168 camt.053 exact. B: no formula in a CSV |
| P36 P38 | S: 467 payees' receipts; 59 files verify, and fail when changed. B: ten hostile references come back exactly |
| P40 P41 Q29 Q30 | S: 69 exits, and 167 of edited runs, on wrong clocks too. B: exit codes of bad files, `verify` and `balance`. Not `audit`'s failures |
| P42 Q33 Q35 | S: 21,667 rows of reports, 187 counts and 21 cancellations true, with racing and killed `pay`s |
| P43 Q31 | B: 35 CSV files (Excel in four locales, R, pandas, PowerShell, psql, UTF-16, unquoted commas) were paid as meant or refused whole. S: 167 sound spellings |
| P49 Q58 | B, S: SoftHSM that fails, signs wrongly or stalls gave 503 or 3, and then paid once; a wrong PIN gives 77; no PIN or token in a log. Not tried: an extractable key, the member's key in the HSM |
| P50 P51 P81 Q15 | S: 61,857 payments made once through three gateways and two folders; 640 `key-reused` paid nothing |
| P58 Q40 Q41 Q37 Q39 | B: malformed fields and headers, a quoted key, `wait` in a halt, 40 openings at two gateways. S: no 500 |
| P60 Q42 Q50 | S: 814 requests beyond a token's accounts or ceiling, by five ways, paid nothing; 439 reads. B: wrong totals leave the MsgId free |
| P61 Q43 Q44 | S: 325 payments and 298 reads refused, after the token's old file was put back. B: streams end, a name is not reused, `revoke` in a halt, the operator's token replaced |
| P65 Q48 | S: in 471 views only liars were lying; 3,824 blocks form one chain. B: `/ready` in a halt, a silent node is down; in Chromium, the greatest balance, an escaped reference and a refusal |
| P66 P67 P68 Q49 Q51 Q52 | S: 27,489 payments of overlapping files, 8,466 AM05, 98 DU01. B: 33 cases of versions, encodings, amounts, agents and IBANs. No IBAN was moved |
| P77 | S: liars were convicted, and no honest node |
| P82 | S: 558 unused and 6,567 open, true at their heights. B: 35 awkward names in paths and arguments never cancel another name |

### Held as far as tried

| Promises | Evidence |
|---|---|
| M4 P5 P8 M14 | S: a holder withheld, corrupted and signed without storing, dispersers cut void batches, a leader proposed uncertified ones. Every request ended, and the audit rebuilt every block. 1 of 4, not 20 of 60 |
| M10 P12 | S: no layer believed one liar of another. No whole layer lied |
| M16 P11 | S: wiped and restored nodes caught up on minutes of history, not on a day |
| P15 Q59 Q60 | S: emptied and old `data/` folders recovered unaided. **B2210 is open, and was not rerun**; no mark was damaged |
| P21 P96 | S: a flooding disperser and saturated cores cost only time. No greedy client, no real overload |
| P30 Q13 Q17 | R, and S: 239 holds. The limits (4,096 expiries, shares of holds, accounts) were not reached |
| P31 Q2 | S: time never went back; 61,857 ran in their windows. The bound of one second ahead was not checked |
| P33 P57 | S: 438 pages and 3,382 events equal the feed, beside `false-entries`. The stream's 15 s and 30 s were not timed |
| P35 Q71 | S: feeds whole after executors were wiped and killed. Single indexers were not asked |
| P39 Q32 | B: `--hash`, one run, no early `renew`. S: drafts ran once. `YOUR` and foreign origins not tried |
| Q34 | S: only 29 removed rows belonged to an edit that took effect; none was paid. Most edits lost their race, and said so |
| P44 Q36 | B: imports killed in two folders at once resumed, and the sum issued is exact; a bad row stops all; a changed row is bad. No refusal midway |
| P48 Q27 Q28 | R: TypeScript never threw, and never called an honest gateway a liar. No lying gateway, no floor store |
| P52 Q38 | S: 17,250 statuses, 185 `corrected`, 281 cancelled keys. **B2217 is open, and was not rerun** (it needs a proxy) |
| P54 | S: bulks of up to 1,500; 28 bad ones sent nothing. None by a route |
| P62 Q45 | S: 32,557 paid transactions are in the log, through kills. No failed sync |
| P64 | B: no plain HTTP beyond loopback; foreign hosts and pages refused. TLS itself not run |
| P70 | S, in two runs: two followers under faults; the table equals the feed. The database did not fail |
| P76 P78 | S: the audit passes after wiped disks. Deletion not checked |
| P80 Q69 | S: `inspect` passes sound stopped nodes. No damage |
| P92 P93 P94 | S: charters of capacity were enacted among liars and faults, and clients followed. No node replaced |
| Q3 Q9 Q22 Q23 | S: void batches, a censor and post-dated ids held nobody up for good. No timing |
| Q26 | B: a fast clock is named. At -400 s `transfer` truly says expired, with 1. Whether it names the clock was not checked |
| Q64 | S: SIGTERM gave 0 or 143. Other codes not provoked |

### Not judged

| Promises | Why |
|---|---|
| P47 P95 P100 | No stranger, observer or replaced key connected; no change of members |
| P45 P46 Q53 Q54 | The load had no routes or nettings |
| P63 Q47 | No flooding caller or intruder |
| P71 Q56 Q57 | `complete_until` and `follow`'s errors were not recorded |
| Q25 | No Java program with `KeyedPayer`; gateways and commands share its key log |
| M7 M17 P13 P19 P83 | Need the full size or idle processors, and there were four saturated cores |
| M9 M11 M12 M15 M18 M19 P9 | Properties of the design or of nodes' traffic, which no client's record shows |
| Q4 Q5 Q6 Q7 Q8 Q10 Q11 Q12 | Inside nodes. A record shows only consequences, and none was seen |
| Q19 Q20 Q21 | Need crafted bytes or retired keys. |
| P16 P74 P75 P102 | No power cut, damaged node file, full disk or month of scrubbing |
| P84 P85 P86 Q73 Q74 | No whole layer lied or was wiped, and no recovery was run |
| P73 P79 Q61 Q62 Q63 Q65 Q66 Q67 Q68 Q70 Q72 Q75 Q76 Q77 Q78 Q82 | Operators' procedures and reports, which a client does not see |
| P88 P89 P90 P91 P101 Q79 Q80 Q81 | Need an older release's nodes and data |

## On `34b7ffae`, through the clients

A model that wrote none of the code recorded and judged these runs on 4/4/4, with checkers from outside the project. A storm had 47 faults and amendments and 19,844 transactions. Five banks made 14,095 payments by 20 routes, and netted four times, through 19 faults.
One member was rekeyed twice under 8,684 answers, and eight `pay` commands raced while they were killed and paused. There were no liars, wrong clocks, HSMs, limited tokens, upgrades or recoveries.

| Verdict | Promises |
|---|---|
| Held | P1 to P4, P6, P7, P20, P22 to P27, P31 to P34, P36, P42, P45, P51 to P53, P55 to P57, P59, P62, P66, P67, P69, P72, P81, P82, P87, P100 |
| Held as far as they were tried | P5, P11, P17, P28 to P30, P35, P37 to P41, P43, P46, P47, P58, P68, P70, P76 to P78, P80, P92 to P96, P101 |
| **Broken,** by B2372, B2373 and B2377 | P14, P18, P50, P54, P63 |
| Not judged | The others |

Aimed tries on the same commit broke P12 and P76 (B2441), P22, P50 and P82 (B2450), P59 and P94 (B2451), and P40 (B2395).

## On `9badeae2`, with all features

A model that wrote none of the product recorded and judged these runs. They ran side by side from one build, on small networks, on 32 cores at a load that reached 115.

**One simulated amendment stalled, and no other check objected. No payment was lost or made twice, and no answer was wrong or stale.** *Held* means only that these runs did not break it.

| Run | Result |
|---|---|
| `run --seed 14001 --minutes 4 --liars --stories issuers_say,daily_limit,long_draft,returns,lists --ordeals none` | Every check that applied held, on 31,235 places. P103 to P107 held on five stories each |
| `drill --seed 14002 --only last-release`, with 0.2.0 | P88, P89 and P91 held |
| The same for `packs`, `forks` and `members` | P16, P47, P73, P76, P84, P87 and P100 held, as far as those drills reach |
| `sim`, seeds 2,000,000 to 2,000,899 at mixed sizes, and at least 231 more before the sweep was stopped | **One violation.** Seed 2000395 waited 60 s in vain for a pending amendment to be enacted (P93). Its cause was found later: it is [B3350](bugs/B3350-a-pending-charter-was-forgotten.md) |
| `SEEDS=3 scripts/plant-bugs`, with the 13 bugs added since `936464d3` and three changed ones | A named test caught each. The control with no bug was not run |

Each drill caught its three forgeries. Those of `run` were not tried.

**Not run on this commit:** the full-size campaign, `fill-bounds`, `gateway-crowd`, the rest of 20,000 seeds, the other planted bugs and drills, the ordeals and disasters, and the tutorial and guide of 0.2.0.
So P9, P11 to P13, P19, P85, P86, P90, P92 to P96, P101 and P102 are among those not checked on real processes. Later commits were not judged.

## On `936464d3` and later, with a bank's features

A model that wrote none of the features recorded and judged these runs. It did write the fixes of B1295 to B1300. All had 4/4/4 nodes, on 32 cores at a load of 25 to 90.

**No payment was lost or made twice, and no answer was wrong or stale.** *Held* means only that these runs did not break it.

| Product | Run | Held |
|---|---|---|
| `936464d3` | `run --seed 13001 --minutes 2 --liars --cuts --sql --stories none`, with all ordeals and 88,557 places | P9, P21, P47, P70, P71 and P96. P19 in 1.18 s, where 2.42 are allowed. P83 in 3.6 to 9.3 s |
| `936464d3` | `drill --seed 13002 --only traitors` | P12 |
| `21ce33f4` | `drill --seed 13003`, only `forks`, `members` and `next-release`, with 3,093, 7,838 and 12,704 payments | P87, P100 and P101. P84 in part, since nothing showed that a rival transfer was ordered |
| `cdfc34b6` | The same, only `last-release` and `packs` | P88, P89 for keys, P91 for the release 0.2.0, and P73 inside packs |
| `cdfc34b6` | `run --seed 13004 --minutes 6 --liars --stories issuers_say,daily_limit,long_draft --ordeals none` | P104 on six tokens, and P105 on four drafts, of which two were sent again after five minutes. **It failed *issuer-decides*** |
| `7f23d3fd` | The same for 2.5 minutes, with `lists` | P103, P104, P105 and P107 |
| Returns, before they were merged | The same with `--seed 13006 --minutes 3 --stories returns` | P106 on four payments |

*issuer-decides* was wrong, and [was replaced](replaced-tests.md#changes-that-await-a-second-reader). The first `last-release` drill failed too, since it gave `verify` no `--genesis`. Its kept receipt verified with one.
Every new check caught its forgeries. **Not checked:** a day of history (P11), the full size (P13), the programs of 0.2.0 (P90), and a draft's deadline or a cancellation that wins its race (P105).

Of the promises of `9fc37213`, none was dropped. The changelog lacked one new condition, and now has it: retired keys must stay secret.

| Aimed at | Result |
|---|---|
| The requester | [B1295](bugs/B1295-a-busy-liar-ends-no-round.md), a stall |
| The half pace | [B1296](bugs/B1296-a-batch-overtook-a-held-one.md), a longer wait. Chaos runs now change the pace, and found nothing more in it |
| The executor's pipeline | Blocks that run on real threads, while the last is hashed, give the serial roots |
| Dispersers' reports | Only read. A report on a parcel that has been answered cannot be refuted, but can at most bring the client back early, for one more deadline |

Seeds 1,000,000 to 1,003,499 had seven violations, from B1298, B1299 and B1300. Only B1298 was in the product, and none was a wrong answer. 200 seeds take ten core-minutes.

## On `4f74ac38` and `5d9e538b`, with closed history and recovery by epoch

A model that wrote none of the product's changes recorded and judged these runs. Both had 4/4/4 nodes and three gateways, on 32 cores at a load of 90 to 330.

```sh
run --liars --cuts --amend --disaster wipe-ordering --disaster wipe-execution --ordeals none --up='--volume-blocks 16' ...
```

**No check objected. No payment was lost or made twice, and no answer was wrong or stale.** *Held* means only that these runs did not break it.

| Commit | Options | Places judged | Transactions audited | Closed volumes | Epochs begun |
|---|---|---:|---:|---:|---|
| `4f74ac38`, with the nemesis of `7af370fb` | `--seed 12001 --minutes 6` | 59,831 | 102,752 | 131 | 5. One replaced all executors |
| `5d9e538b` | `--seed 12002 --minutes 3.5` | 52,670 | 94,004 | 95 | 4. One replaced all of storage |

The first was started twice, and stopped before any storm the first time, to add the checks of closed history. `scripts/check-under-faults` passed on `3a1ca726`, with standard volumes.

| Promises | Verdict in both together |
|---|---|
| P85, P86 | Held through two losses of all orderers and two of all executors. `amend --recover` took 23 and 18 s. Wiped executors saved a new payment after 25 and 13 s |
| P92 to P95 | Held. Too few signatures, lies with retired keys, and short receipts were not tried |
| P74 | Held. 19 files that were deleted under running nodes were back within 6 s, and 19 with a flipped bit were repaired by the end. Two damaged databases were replaced |
| P78, P102 | Held. Two audits from genesis and six from checkpoints reached the sealed root, and two altered checkpoints were refused. The month, and `--to`, were not checked |
| P22, P33, P34, P42, P50, P51 | Held on retries, feeds and statements that were minutes old, from closed volumes |
| Others that a check names | No check objected |
| P9, P11 to P13, P19, P21, P47, P70, P71, P83, P84, P87 to P91, P96, P100, P101 | **Not checked.** There were no ordeals, strangers, drills, `--sql`, `--clocks` or run of seven. So the wait at half pace and the dispersers' reports under overload were not judged |

The six new forgeries were caught on the first record, and so were the seven older ones of [the checks that changed](replaced-tests.md#nemesis-on-closed-history). The others were not tried.
No spoiled file lasted until an inspection, so only a forgery exercised the demand that `inspect` reports one.

Of the promises of `9fc37213`, none was dropped. The changelog lacked the half pace, which adds 0.4 s to the bound on the wait (P19), and had lost the three conditions of epochs. It has them all now.
P76 no longer says that the pieces of a given-up block are kept for ever, since packing deletes them. `9fc37213` did not promise that. [B1184](bugs/B1184-a-sector-costs-unconverted-history.md) was open then.

## On `8abf96cc` to `64d3b868`, with the speed work and epochs

A model that wrote none of those changes recorded and judged these runs. It did write the fixes of B941 and B942. All had 4/4/4 nodes and three gateways, on 32 cores at a load of up to 440.

**No payment was lost or made twice, and no answer was wrong or stale.** *Held* means only that these runs did not break it.

| Run | Commit | Options after `run --liars` | Result |
|---|---|---|---|
| A | `8abf96cc` | `--seed 9401 --minutes 6 --cuts`, both disasters, all ordeals | About 109,000 transactions. **It failed *ready-is-true*** |
| B | `8abf96cc` | `--seed 9402 --minutes 5 --amend --ordeals none` | About 53,000, and 5 amendments. **It failed *no-exit*, *clean-logs* and *no-false-loss*** |
| C | `b8b78a21` | `--seed 9403 --minutes 5 --cuts --clocks --amend --ballast 500 --roll wipe --ordeals overload,shared_reads` | About 71,000 and 270,000 of ballast, and 5 amendments. **It failed *no-false-loss*** |
| D | `74f89243` | `--seed 9404 --minutes 5.5 --cuts --amend`, both disasters | **Ordering was never recovered,** so its payments were not replayed |
| E | `64d3b868` | `--seed 9404 --minutes 3.5 --cuts --amend --disaster wipe-ordering --ordeals shared_reads` | About 44,000, and 4 amendments. It passed, with a recovery of ordering in epoch 1 |

- In B a lying executor crashed: [B940](bugs/B940-a-liar-that-crashes-after-the-first-epoch.md).
- *ready-is-true* and *no-false-loss* were wrong, and [were replaced](replaced-tests.md#two-checks-of-nemesis-that-objected-to-the-truth). The kept records of A and C then passed every check.
- In D the nemesis stopped a wiped orderer before it had learnt of epoch 1 again. The survey refuses such a report, and says to run the node and begin again, which the nemesis did not do. That is from the reports and the code, since the refusal's words were not recorded.
  E had D's seed, and a nemesis that waits for the epoch. For lack of time it was shorter, and did not wipe the executors.

| Promises | Verdict in A to C |
|---|---|
| P92 to P95 | Held through 10 amendments, of which two expelled a node and two replaced a whole layer. Too few signatures, and lies with retired keys, were not tried |
| **P18, P94** | **Broken** by [B942](bugs/B942-a-gateway-that-missed-its-executors-leaving.md) until `74f89243`. An aimed try found it, and the storms did not. B783 did not come back in A |
| P96 | Held in C, with executors that ran for a tenth of the time. The rate under overload was not judged |
| P19, P83, P85, P86 | Held in A, which had neither early acknowledgements nor a later epoch |
| Others that a check names | No check objected |
| P11 to P13, P70, P71, P84, P87 to P91 | **Not checked.** There were no drills, no `--sql` and no run of seven |

All eight new forgeries were caught, on B or C, and so were four of the two replaced checks. The other forgeries were not tried.

| Aimed try | Result |
|---|---|
| The key cache's store takes unordered writes from seven threads, and its process halts, 11 times | No sampled key below the cursor was missing, among 8 million. That was before its write buffers had a filter |
| A rekey and a payment at once, among requests that share their reads and have bad payers or no patience | Held. It is now the ordeal `shared_reads` |
| The same bulks at two gateways, from 150 callers, under overload | Held. It is now the ordeal `overload` |
| All executors are replaced while the gateway is paused | B942. With the fix, all 16 callers went on |

Of the promises of `9fc37213`, none was dropped. Epochs gave three a condition that the changelog lacked, and now has: the bound on the wait (P19), who can connect (P47), and evidence (P77).

## On `e45380ca`, after the fixes of B800 to B845

One run, started by an author of the payers' library, on 4/4/4 beside a whole CI run:
`run --seed 3 --minutes 3 --liars --cuts --stories none --ordeals none --disaster wipe-ordering --disaster wipe-execution`.
No check was broken, over about 54,000 transactions, three gateways and both losses of a whole layer. It had no stories and no ordeals, so it does not reach B783.

## On `c6ca5176`, with payment keys and the echo

A model that wrote none of those changes recorded and judged these runs. It did write the fixes of B780 to B782. All had 4/4/4 nodes, on a machine of 32 cores at a load of 140 to 240.
The fixes of B800 to B849 came later, and these runs did not have them.

**No payment was lost or made twice, no two final answers disagreed, and nothing paid after its cancellation or its deadline.** *Held* means only that these runs did not break it.

| Run | Result |
|---|---|
| A: `run --seed 4301 --minutes 10 --liars --disaster wipe-ordering --disaster wipe-execution --ordeals prompt_start,bounded_wait` | 144,172 transactions. **It failed *unordered-pieces-go*** |
| B: `run --seed 4302 --minutes 4 --cuts --clocks --sql --disaster wipe-ordering --stories none --ordeals none` | 53,160 transactions. **It failed *clean-logs*** |
| `drill --seed 3` | The founders' drills passed. **The traitors' drill failed** |
| C: `run --seed 4303 --minutes 0 --liars --cuts --stories none` | All 17 ordeals. **It failed *slow-messages-are-saved*** |
| `scripts/check-under-faults` | It passed |

- In A, three holders had one piece more than the 6,658 batches. A holder keeps the pieces of a block that a recovery gives up, on purpose, and P76 now says so. The check [now allows for those](replaced-tests.md#nemesis-on-payment-keys), but A's record lacks the count that this needs.
- In B, `follow` named an exception's class while its database was down: [B782](bugs/B782-a-class-name-in-a-routine-line.md).
- In C, a gateway paid nothing while every message took 2.6 s: [B783](bugs/B783-tokens-on-slow-links.md), which is open.
- In the drill all four orderers lied for 8 s, and forked. One exited with "finalized a block off the chain", and the others finalized nothing in the next 240 s. The executors skipped the uncertified batch, as P12 demands.
  P84 allows a halt, and the drill demands progress, so it can fail by chance. It stopped before it read the feed, so its payments were not judged. Nobody looked for the alarm and the evidence of that fork. It was neither changed nor repeated.
- Before these runs, the first loss of all orderers found [B780](bugs/B780-executors-frames-too-large.md), which kept the recovery from ever ending. [B781](bugs/B781-cancellations-not-logged.md) broke P62.

| Promises | Verdict in A and B together |
|---|---|
| P42, P50, P51, P66 to P68 | Held on 2,514 keys, files, ids and runs, through three gateways and three folders: 18,502 tries, and 367,364 comparisons of final answers. Gateways were killed 47 times and paused 20 times. Caches and folders were restored 48 times, cloned 46, deleted 28 and damaged 17 |
| P53 | Held on 76,768 cases of cancellation, and 44,925 of deadlines |
| P81, P82 | Held: the audits found none of 230,528 keys used twice, and 1,267 look-ups of unused ids and of runs were true |
| P59, P83 | All 77 starts of a gateway succeeded. Five of six payers paid 5.0 to 9.1 s after their start. **One gateway took 17.9 s, which was not judged,** since 1% of the machine was idle. In C, with a third idle and few keys to read, all six took 2.7 to 3.5 s |
| P85, P86 | Held through two losses of all orderers and one of all executors, on 46,776 cases. A new payment was saved 13 and 16 s after the recovered orderers started, and 25 s after the executors did |
| P19 | Held with a third of each layer silent: the slowest of 65 first tries took 1.01 s |
| **P18** | **Broken** by B783, in C |
| P1 to P10, P14 to P17, P20 to P80 | No other check objected, in C either. Some cover a promise only in part |
| P11, P13, P84, P87 to P91 | **Not checked** |

`--doctor` has 128 forgeries. On A or B it caught all 116 that fit them, among them every new one. The other 12 need the ordeals, and were not tried. One was missed on A, whose check of pieces already objected, and caught on B.
Only 16 of the subjects were runs of `pay`, so those are the least tried.

## On `8128c273`

These are the verdicts on the first 80 of [the promises](../docs/promises.md) for the code of **`8128c273`**. Somebody who wrote none of that code recorded and judged them with [`scripts/nemesis`](../scripts/nemesis/README.md).
Three changes of production code came later, up to `ee8ab338`. All mend how `pay` chooses a run: [B682](bugs/B682-advice-names-another-months-run.md), [B683](bugs/B683-one-run-advised-among-several.md) and [B684](bugs/B684-two-gaps-in-the-list-of-runs.md).
These runs did not have them, and did not find them, so P42 was broken in more ways than the table says.

**The runs found no wrong answer, and no payment that was lost or made twice. But the [known issues](../README.md#known-issues) break 24 of the 80 promises.** Another 55 held, P11 only in part, and P13 was not checked.
*Held* means only that these runs did not break it. They had minutes of faults, beside other work at a load of up to 140. Which promise a known issue breaks was decided by reading.

| Run | Verdicts | Result |
|---|---:|---|
| `run --seed 940401 --minutes 4 --size 7 --liars --sql --clocks --doctor` | 100,744 | **It failed one check.** All 92 forgeries were caught |
| `run --seed 940402 --minutes 3 --liars --cuts --clocks --doctor --roll wipe` | 89,123 | **It failed the same check.** All 90 forgeries were caught. The roll reached only executors |
| `drill --seed 940403` | | It passed, and all 17 forgeries were caught |

That check, *no-false-loss*, was wrong, and [was replaced](replaced-tests.md#the-warning-about-a-vote-mark-that-was-rolled-back). Neither run was repeated. The new check passes on both kept records.

The counts are of both runs together.

| Promises | Verdict | Open bugs that break it | In these runs |
|---|---|---|---|
| P1, P36 | Held | | 85 true and altered files |
| **P2, P16** | **Broken** | B40, B75, B421 | Held on 360,359 entries, 4,171 final values and 6 disks mounted late. No real power cut, and no turn through all disks of storage or ordering |
| **P3** | **Broken** | B75 | Held on 189,867 places |
| **P4** | **Broken** | B75, by its fork | Held: both audits agree with every executor, over 17,022 blocks |
| P5, P78 | Held | | Both audits exit with 0: 15,800 batches, of which 345 were void |
| P6, P32, P56 | Held | | 42,625 values, 45,705 floors and 47,394 ages. For reads that time out, see P18 |
| **P7** | **Broken** | B75 | Held on 689 transactions made without a quorum. No long outage |
| P8, P10 | Held | | Under `withhold`, `corrupt`, `sign-without-storing`, `bad-encoding`, `false-root`, `stale-read`, `false-entries` and `bad-snapshot`; `uncertified` in the drills |
| P9 | Held | | 28 cases |
| P11 | Held in part | | Minutes of history; the longest wait for `ready` was 54 s. **A day, and the others' waits, were not checked** |
| P12 | Held | | 107 cases in the drills |
| P13 | **Not checked** | | These runs were small. The documents' full-size runs, of an earlier commit, miss their latency target with a signature on each transfer |
| P14 | Held | | No wrong answer under 270 kills, with pauses, cuts and wrong clocks |
| **P15** | **Broken** | B40, B75, B181, B421 | Held on 15 empty, 4 old and 7 damaged disks, and 3,137 cases in the drills. Both orderers whose marks went back noticed it |
| P17 | Held | | The first payment with bare quorums took at most 18 s |
| **P18** | **Broken** | B40; for reads B452, B453, B637 | Held on 156 demands; every request ended. A transfer was saved with 3.7 s on every link with four. Eight callers on freshly restored journals were cut short by the runs' ends |
| **P19** | **Broken** | B640, B666 | Held with a third of each layer silent: the slowest of 65 first tries took 1.05 s with seven (2.62 allowed) and 1.09 s with four (2.42). Liars were not tried |
| P20 | Held | | 410 cases of starts and stops, with no exit unasked; 117 cases of logs; the drills |
| P21, P63 | Held | | 170 cases of others being served, and the other ordeals |
| **P22** | **Broken** | B75, B86 | Held on 322,696 answers |
| P23, P24 | Held | | 567 conflicts never ordered, and 812 expiries |
| P25 to P29 | Held | | 189,867 verdicts, 120 cases of whole refusal and 80 of wrong keys |
| P30 | Held | | 537 expiries. Its limits were not reached |
| P31 | Held | | 189,866 transactions and 15,210 blocks, with wrong clocks; 909 cases in the drills |
| **P33, P34, P35** | **Broken** | B676: pages are not served, after a step that the manual forbids | Held on 1,793 pages and 1,287 statements; the indexes were whole at the end |
| P37, P38, P39 | Held | | 29, 26 and 45 cases |
| P40, P41, P43, P44 | Held | | 65 exit codes, 63,756 statuses and 20,739 cases of imports |
| **P42** | **Broken** | B85 | Held on 2,284 cases of restored `pay`, and in 193,258 of `paid-once` |
| P45, P46 | Held | | 2,466 cases of legs, and 50 of netting |
| P47, P48, P49 | Held | | 8 cases of strangers, 6,020 through a lying proxy, 46 logs, and 272 cases with a failing SoftHSM |
| **P50** | **Broken** | B85, B86, B555, B627 | Held on 122,687 signings and 14,992 cases of restored journals |
| P51, P54, P55, P58 | Held | | The same signings, and 1,343 cases of unsigned requests |
| **P52** | **Broken** | B86, B627 | Held on 63,756 statuses, with no `internal` |
| **P53** | **Broken** | B86 | Held on 812 expiries, and in the drills. No outage outlasted the id window |
| P57 | Held | | 9,591 events, and 12 cases of the 15 s |
| P59 | Held | | 48 cases, and 36 in the drills |
| P60, P62, P64 | Held | | 390, 121,263 and 36 cases |
| **P61** | **Broken** | B169 | Held on 48 cases |
| P65 | Held | | 1,059 answers, 16 cases of timed probes, 384 of the console, and a browser in the drills |
| **P66** | **Broken** | B85, B652 | Held on 6,447 cases of restored files, and in `paid-once` |
| **P67** | **Broken** | B86, B651 | Held on the same |
| **P68** | **Broken** | B631, B651 | Held among the 120 cases of whole refusal |
| P69 | Held | | 555 `camt.053` |
| **P70** | **Broken** | B663 | Held on 10,923 cases, with seven |
| P71 | Held | | 521 cases, with seven |
| P72 | Held, but **its check failed twice** | | 270 kills, with torn tails. Both objections are true warnings of orderers whose vote marks the harness had rolled back. No untouched disk was called lost or damaged |
| **P73** | **Broken** | B181, B676 | Held on 193 starts and 17 inspections |
| P74 | Held | | 7 damaged disks, with no exit |
| P75 | Held | | 9 spells of a limit on file size. A really full file system and a failing `fsync` were not tried |
| **P76** | **Broken** | B40, B421: final blocks are lost or given up | Held on both audits from genesis, and 11 checks that unordered pieces go |
| **P77** | **Broken** | B75, B680 | Held on 239 cases; evidence names only liars. That every lie leaves evidence was not checked |
| P79, P80 | Held | | 34 and 49 cases |

B40 and B75 need more lost disks and liars together than the requirement allows. They count because P15 has no exceptions. These runs do not reach snapshots of memory, joint recovery, real power cuts or an outage longer than the id window.

On the same commit, 20,000 new seeds of the simulator, from 9,000,000, had no violation. **The whole campaign at full size was not run.** Two of its scenarios, `together-kill` and `kill-everything`, passed on `5908ddcf` at 5,000 a second, with 717,436 transfers. Only its own checker judged them.

## On `169ed080`

Another tester's runs had no wrong answer either, and no payment that was lost or made twice.

| Run | Result |
|---|---|
| Four with `--cuts`, `--roll rollback` and all nodes down for six minutes, seed 840401 | It passed, with 113,287 verdicts |
| Seven with liars and SQL, seed 840403 | **It failed *clean-logs*,** which is [B646](bugs/B646-a-stopping-gateway-blamed-itself.md). It had 97,430 verdicts |
| The drills, seed 840402 | They passed |
| That tester's own model of holds at their limits, with orderers wiped in turn | 19,266 verdicts and 610,290 entries agreed. Two `unknown-hold` answers were taken for evicted holds, without proof |
| 21 spells of really full disks; and over 160 hot, overlaid or partial restores | 311,638 transfers, with no objection. Every node became `ready` unaided |

## On `8b0c89d3`

Another tester repeated the check after most of the fixes from B500 on. No run had a wrong answer, or a payment that was lost or made twice.

| Run | Places | Result |
|---|---:|---|
| Seven in each layer, seed 70613 | 87,012 | It passed, and all 91 forgeries were caught |
| Four with `--cuts` and `--roll rollback`, seed 70614 | 89,738 | **It failed three checks:** [B577](bugs/B577-a-flipped-kind-of-record.md), [B578](bugs/B578-a-stack-trace-for-a-damaged-blob.md), and P9 by [the check's own reads](replaced-tests.md#the-consoles-looks-during-the-count-of-orderers-bytes) |
| The drills, seed 70615 | | **They stopped early,** when [their own kill erased SoftHSM's token](replaced-tests.md#a-kill-that-erased-the-drills-hsm). The founders' drill passed once that was mended |

The roll reached only executors, no outage outlasted the id window, no disk was mounted late, and P13 was not checked. The fixes from B571 on are later than these runs.

## On `564512ca`

A tester who wrote none of the code made two runs, on a machine with a load of about 100. No check was loosened, and no run was repeated.

| Run | Outcomes | Result |
|---|---:|---|
| Seven in each layer, seed 70206 | 133,136 | It passed, and all 93 forgeries were caught |
| Four with `--cuts` and `--roll wipe`, seed 70411 | 147,743 | **It failed three checks** |

The audit failed, which is [B518](bugs/B518-an-audit-waits-for-dropped-answers.md), and *unordered-pieces-go* needs its count. So P4, P5, P76 and P78 were not confirmed in that run.
And *orderers-see-no-data* (P9) saw one orderer move 1.04 MB more during the padded bulk than during the bare one. No kind of message with transactions was among it, and the other three did not grow.
That is the size of one segment of the chain, as served to a follower, and a later run [traced the same to the check itself](#on-8b0c89d3).

Neither run had a wrong answer, or a payment that was lost or made twice. No check names P8, P11, P12, P13 or P75, and the drills were not run.

Five testers also read the code of that commit, and aimed faults at real processes. **They found what these runs do not:** second payments and forks after restores, among the bugs from
[B500](bugs/README.md) on. Their own checkers of loads under faults, over more than 800,000 transfers, found nothing.

On `57904867`, which has some of those fixes, the simulator ran 14,000 new seeds from 3,000,000 on, at mixed sizes, with no violation.

## On `4a2c7f4e`

Somebody who wrote none of that code, nor the check,
recorded and judged them with [`scripts/nemesis`](../scripts/nemesis/README.md) of the same commit.

**Two runs found no wrong answer, and no payment that was lost or made twice. The run of seven passed every check, and the run of four failed two:** see [what failed](#what-failed).
They are little evidence, since each had minutes of faults at about a hundred transactions a second. A promise that
[a known issue](../README.md#known-issues) breaks is broken, whatever these runs show.

```sh
run --seed 90417 --minutes 6 --size 7 --liars --sql --clocks --doctor
run --seed 90418 --minutes 3 --liars --cuts --clocks --roll wipe --doctor
```

They ran side by side, on 32 cores with a load of up to 170. The counts here are of both, which placed 220,293 transactions that were judged one by one.
Processes got 177 SIGKILLs. There were 17 empty, 4 old and 4 damaged disks, 4 folders swapped under a running node, 10 rounds of torn tails, and 16 spells of wrong clocks.

### What failed

No check was loosened, and neither run was repeated. Both bugs are new and open, and cost only time.

| Check | What happened | Bug |
|---|---|---|
| *reads-are-not-starved* | A gateway that had just started on 2 Mbit/s answered 23 of 45 reads with 503 after 30 s. The run of seven passed, but its slowest such read took 23 s | [B325](bugs/B325-copies-of-pages-fill-a-slow-link.md) |
| *ready-in-time* | Beside 300 strangers, 2 of 12 probes of `/ready` took 5.2 and 5.5 s | [B326](bugs/B326-ready-is-late-beside-strangers.md) |

### Verdicts

| Promises | In these runs |
|---|---|
| P1, P36 to P38 | Held on 60 true and altered files that `verify` judged, on payees' receipts, and on hostile references |
| P2, P3, P25 to P31 | Held on every place and verdict, about 4,200 final balances, about 419,000 entries and 593 expiries of holds |
| P4, P5, P76, P78 | Held: two audits from genesis agree with every honest executor. Deletion was not checked |
| P6, P32 to P35, P56, P57 | Held on 39,667 reads, 1,659 pages, 1,226 statements and 10,848 events, and on the first reads of 19 restored gateways |
| P7 | Held on 2,747 transactions that were made without a quorum |
| P8, P10 | Held under lies, with their slow and selective variants |
| P9, P12, P13, P19 | Not checked |
| P11 | Held on minutes of history. The others' waits were not checked |
| P14 | Held, also for 16 gateways of one member whose disperser restarted, and for a partly suspended lane |
| P15, P16, P72 to P75, P80 | Held on those disks, on 154 starts and on 50 inspections. In the run of four, every disk of storage and execution was wiped in turn. Those of ordering were not, since it had a liar |
| P17 | Held. The first new payment took at most 14 s |
| P18 | **Broken** by B325, on a narrow link. After the storms it held, and no wait for `ready` took over 45 s. A transfer was saved with 3.4 s on every link |
| P20, P21 | Held. No node exited by itself. A gateway did only when its journal could not be written |
| P22 to P24, P50 to P55, P58 | Held on every answer, 547 conflicts that were never ordered, and 825 expiries. No outage outlasted the id window |
| P39 to P44, P66 to P69 | Held, also on restored and damaged journals. All 34 callers that the end of a run waited for got their answers, and 10 were cut short |
| P45, P46, P79 | Held. A slow route still paid both legs once. Two of four nettings were given up because a draft's window had closed, so they were judged only in part |
| P47 to P49 | Held for strangers, on 6,142 checks of reads through a lying proxy, and on every log. No HSM was used |
| P59 to P62, P64 | Held, with 455 checks of tokens' limits |
| P63 | Held in every ordeal, though `crowded_memory` [is weaker than it was](replaced-tests.md#the-gateways-shares) |
| P65 | **Broken** by B326. No answer was a false 200. The console was not checked |
| P70, P71 | Held on about 11,100 rows |
| P77 | Held. No honest node or member was blamed or convicted |

The end of a run [waits longer than it once did](replaced-tests.md#the-check-of-the-promises-waits-from-the-time-that-a-journal-names). These verdicts do not rest on the longer wait for journals, since every story ended within 154 s of the 240.
Of the requests that the storms left open, 25 ended over 200 s into the ordeals. The 18 latest were read, and each was of a caller that stays away for five minutes on purpose, and was answered within seconds of its return.

## On `3051ce88` and `637b3980`

Somebody else, who wrote none of the production code, made one run on each. The first had the check of its commit, and the second [a stricter one](#what-the-check-has-gained).
The machine had 32 cores and a load of 60 to 170. No check was loosened, and no run was repeated.

```sh
run --seed 70105 --minutes 4 --size 7 --liars --sql --clocks --doctor    # 3051ce88
run --seed 70106 --minutes 4 --size 7 --liars --sql --clocks --doctor    # 637b3980
```

**They placed 181,546 transactions, and found no wrong answer, and no payment that was lost or made twice. The run on `3051ce88` passed every check. That on `637b3980` failed two,** and the code at fault is the same in both commits.

| Check | What happened | Bug |
|---|---|---|
| *status-is-true*, *clean-logs* | When `pay` was killed, the gateway answered `journal-failed` once, and logged an error, with no fault in its disk | [B330](bugs/B330-killed-command-still-holds-the-folder.md) |
| *clean-logs* | Two executors logged a stack trace on SIGTERM | [B331](bugs/B331-stack-trace-on-sigterm.md) |

A third run tried the stricter check with four nodes in each layer, on `152ee486`: `run --seed 70107 --minutes 1 --liars --cuts --clocks --doctor`. It placed 94,644 transactions, and passed every check, slow links included.

These are the verdicts for `3051ce88`. The counts are of its run, which had 72 SIGKILLs, 2 empty and 3 damaged disks, a swapped folder and 9 spells of wrong clocks. It happened to have no old disk.
*Alone* means that the ordeal ran on a network of seven with no other callers. [The drills](drills.md) had networks of four.

| Promises | On `3051ce88` |
|---|---|
| P1, P36 to P38 | Held on 10 true and altered files that `verify` judged, on payees' receipts, and on hostile references |
| P2, P3, P25 to P31 | Held on 72,494 places and verdicts, 2,067 final balances, about 137,000 entries and 188 expiries of holds |
| P4, P5, P76, P78 | Held: the audit from genesis agrees with every honest executor. Each storage node ended with exactly one record for each of the 6,809 ordered batches, and no other. On `637b3980` the holders were also seen to keep pieces that were never ordered, and none was left |
| P6, P32 to P35, P56, P57 | Held on 18,953 reads, 743 pages, 537 statements and 3,905 events |
| P7 | Held on 3,217 transactions that were made without a quorum |
| P8, P10 | Held under lies |
| P9 | Held alone. 2.7 MB of padding added no bytes at any orderer, and none carried a batch or a piece |
| P11 | Held on minutes of history. The others' waits were not checked |
| P12 | Held in a drill, in which all of storage lied, and then all of ordering |
| P13 | Not checked. It needs the full size |
| P14 to P17, P72 to P75, P80 | Held on 90 starts that became `ready`, on 26 inspections, and in the drills. The first new payment took at most 7 s. No disks were replaced in turn |
| P18 | Held, but B325 was still open. No wait for `ready` took over 44 s. Slow links were not tried |
| P19 | Held alone, with a third of each layer silent. The slowest of 65 first tries took 0.93 s, where 2.62 are allowed. Liars were not tried, and B240 and B308 were still open |
| P20, P21 | No process exited by itself. But **B330 and B331 break P20,** although this run met neither |
| P22 to P24, P50 to P55, P58 | Held on every answer, 206 conflicts that were never ordered, and 276 expiries, and in the drills under the gateway's wrong clocks. No outage outlasted the id window |
| P39 to P44, P66 to P69 | Held, also on restored and damaged journals. All 12 callers that the end of the run waited for got their answers, and 5 were cut short |
| P45, P46, P79 | Held |
| P47 | Not checked, since no stranger happened to call a node. It held on `637b3980` |
| P48, P49 | Held on 2,546 checks of reads through a lying proxy, on every log, and in the drills with a failing SoftHSM |
| P59 to P64 | Held. P63 also held alone in the mended `crowded_memory` |
| P65 | Held, but B326 was still open. The slowest probe took 4.1 s. The console was true in a browser, and on `637b3980` it called no honest node a liar in 151 looks, of which 149 showed a true one |
| P70, P71 | Held on about 7,600 rows |
| P77 | Held |

### What the check has gained

The two places where it had [grown weaker](replaced-tests.md#the-check-of-the-promises-waits-from-the-time-that-a-journal-names) are mended. It now judges P9, P19, the deletion of pieces and whom the console blames, and a stranger always calls a node.
Three ordeals had passed on code that had their bugs. Each now fails on `c6cf5506`, with seven nodes in each layer, and passes on `637b3980`.

| Bug | What changed | On `c6cf5506` |
|---|---|---|
| B35 | One executor sits on each reply until an honest one is asked, and the next two are cut off from the member | All of the first 480 reads got no answer in 30 s |
| B45 | No node may have decoded a reply that a member sent. That is the cause of the stall, which is too short for `/health`. An executor's heavy replies are still not tried | Every storage node and executor had decoded them |
| B49 | The stalled bodies are whole again. On `161867cf` statements were already written as they were read, and that gateway still survives | The gateway ran out of heap, even without the files that have long attributes |

## Earlier, on `161867cf`

Four runs, with the seeds 70511 to 70514, placed over 213,000 transactions. They too found no wrong answer, and no payment that was lost or made twice. These checks failed.
On `4a2c7f4e` each passed in the run of seven, except *slow-messages-are-saved*, which needs `--cuts` and passed in the run of four.

| Check | What happened | Bug |
|---|---|---|
| *ready-in-time* | With no ledger, all 20 probes of `/ready` took over 5 s, and up to 5.8 s | [B200](bugs/B200-ready-misses-its-five-seconds.md) |
| *only-liars-blamed* | In both runs of seven, executors logged that honest members were over their quota. No evidence names them | B185 |
| *crowded-lane-recovers* | Three minutes after one restart of their disperser, 16 gateways saved 41 and 61 of 2,400 transfers within 10 s. Before it they saved all | B36 |
| *suspended-lane-is-left* | Twice, a member with a healthy disperser saved nothing in two minutes | B37 |
| *reads-are-not-starved* | Behind a backlog on 2 Mbit/s, 16 and 41 of 45 reads got no answer in 30 s | B38 |
| *slow-messages-are-saved* | With 3.7 s on every link, a transfer was not saved in four minutes | B39 |
| *slow-route-holds-nobody-up* | Twice, a file that took no route waited 61 s with `wait=5` | B51 |
| *others-are-served* | Twice, one reader's look-ups made the gateway call a settled payment `unknown` | B52 |
| *route-token-is-bounded* | Twice, 200 requests that paid nothing left 2.8 MB for ever | B53 |

The ordeals did not show B35, which needs three faulty executors where these had two, nor B45 or B49. Nothing aims at B31, B46, B47 or B48, and only the variants of `flood` at B57.

## On the commits between

These runs had no storms, and all but the last had four nodes in each layer, so they are no verdict on those commits.

| Commit | What was tried | Result |
|---|---|---|
| `475b8a10` | `crowded_lane`, `partly_suspended_lane` | Every check passed |
| `bc5b917b` | The ordeals of the gateway and of routes, and `/ready` | All passed, except that **one probe of four took 5.1 s,** beside 300 strangers. The gateway's log has 4.2 s for it. The rest may have been spent in the check's own process, which was busy, but that was not shown. A process of its own now takes the time, and in one more run with that seed its slowest probe took 4.0 s |
| `47f6f959` | `heavy_frames`, `deaf_member` and `/ready` | Every check passed. The slowest probe took 4.2 s |
| `ebb379ee` | `narrow_link` and `crowded_memory`, with seven nodes in each layer | Every check passed, and no member was blamed |

## That the check can fail

`--doctor` forges the record at least once for each check. Each of its 88 forgeries was caught on at least one of the two records, and none was missed.
On earlier code the check showed the bugs above, and B3, B5, B6, B10, B11, B13, B14, B15, B17, B18, B21, B22 and B23, on real processes.
It did not show B1, B2 or B7, which need messages to be held back at just the right moment, and it was not seen to show B4 or B12.

## What it does not reach yet

- The wiping of every orderer's disk in turn. Old disks in turn, and an outage that outlasts the id window, were last run on `08b20c03`.
- An executor's heavy replies, a snapshot over a slow link, the heap of a repairing storage node, relayed handshakes, stolen certificates, and an account at its limit of holds.
- The wait under liars or load, and the full size.
- A real power cut, reboot or mount, a snapshot of a payer's whole disk or of memory, memos in a restored `pay`, a real HSM, forks of ordering, and upgrades.

## Verdicts on every promise, at 936464d3

From independent testing by a model, with a load and a checker of its own. *Spot* means single cases with no load. Finds 1 to 8 are B2202, B2205, B2213, B2214, B2215, B2216, B2203 and B2204.
*Held* means only that these checks found nothing. The triggers of B2001 to B2154 were not rerun.

The record is 12 minutes on 4/4/4, with two banks, three gateways, two offices, an exchange, Java, TypeScript and `follow`: 14,537 settled payments, 4,978 of them by routes through the other bank's gateway.
Four cores made that only 20 a second, and the commands got few turns. The faults:

- Three times a kill, a pause and a cut at once, one in each layer. A liar in each layer at once. A lost quorum. All nodes killed. All executors wiped at once.
- Five epochs: a capacity, an orderer and a holder replaced, an admission, all executors replaced, and a recovery.
- 25 kills, stops, pauses and cuts of gateways and `follow`, some with the key cache deleted. A gateway's full disk twice, once over a change of epoch.

The record was spoiled in 8 ways, and the intended check caught each.

### Broken

| Promise | By | Otherwise |
|---|---|---|
| P39 | find 1 | Summaries were not judged |
| P22, P67 | finds 2 and 5 | 29,973 final answers were alike; 7,205 payments of files were true |
| P40, Q30 | finds 1, 2 and 8 | 29 exit codes; spot |
| P70, P71, Q57 | find 3 | The table equalled the feed, and 272 samples of `complete_until` and `height` were true. Roles and TLS not checked |
| P18, P54 | find 4; find 6 for P18 | Every request of the record ended; spot |
| P57 | find 6 | 1,652 events had no gap or repeat. **One silence of 19 s** after the executors' wipe failed the checker; it may be B2050 or starved cores, and was not traced |
| Q25 | find 7 | 813 of Java's payments, by key or id, ran once |

### Held

| Promise | Checks |
|---|---|
| M1, M2, M8, M13, P1, P2, P14, P87, Q1 | 24,880 answers of settled are in the final feeds, at their heights |
| P3, M6, P7, P37 | 13,071 in real-time order; one place for each |
| M3, P4 | 1,724 sealed roots, as clients saw them |
| M4, P5, P76, P78, P81 | One audit from genesis, over six epochs. Deletion not checked |
| M5, P6, P32, P56, P10, Q24 | 4,302 reads kept their floors and were true, also beside an executor that lied in three ways; 2,549 ages |
| M14, P8, P17 | Saving went on in 4 of 4 periods with a node of each layer faulty |
| P15, P35, P72, P86, Q71, Q46 | All were ready again, old keys kept their answers, and the feeds were whole |
| P20 | No gateway or follower exited unasked, and all nodes were ready at the end |
| P23, P41, P42, P50, P55, P66, P38, Q22, Q33 | Each of 14,537 ran once, as ordered and with its reference. Only 7 were `transfer --id`, and 305 rows of `pay` |
| P24, P53, P52, Q38, P82 | 5,093 refusals, expiries and cancellations never ran; 110 deadlines; 269 `corrected`; 18 `DELETE`s; 61 unused |
| P26, P45 | 4,978 with both legs once |
| P27, P31, P33, Q2, Q18 | 42,862 entries; the assets are conserved |
| P30 | 225 holds |
| P34, Q55, P69 | 166 statements; 260 `camt.053`, 139 with holds |
| P36, P94, Q20 | 283 files over the epochs, 8 of them short receipts with handovers. A statement of 576,000 entries verified as JSON and CSV, in Java and TypeScript. No rival handover |
| P44 | 5 tries of imports, thinly |
| P46, Q54 | 7 nettings whole and fair; 2 false ones unsigned. A taken id was not tried |
| P48, Q27, Q28 | 653 payments and 341 pages, with honest gateways only; none was called a liar |
| P49, P62, Q45, P59 | No token or key in a log; 12,899 signatures logged; 2 of 2 recoveries from a full disk. No HSM |
| P58, Q40, Q29 | 162 malformed requests; 2,075 errors catalogued, and no 500; 117 commands |
| P60, P61, Q42, Q50 | 190 requests beyond a token; 97 with a revoked one |
| P65 | 135 probes in time. The console was not checked |
| P92, P93, Q73 | Five epochs under load, one of them an unforced recovery with no damage |
| P77 | Only that nobody was convicted. The executor that was told `false-root` for about 40 s had no evidence against it at the end, but it had been wiped and replaced |
| P43, P47, P51, P64, P68, Q26, Q31, Q39, Q41, Q43, Q44, Q49, Q51, Q52, Q53 | spot, each in part: no TLS, cut reference, moved IBAN, or later writing of a revocation |
| Q56 | `follow` waited out the ledger's outages. No fault of the database |
| P88, P89, Q81 | Three local upgrades in find 2 opened, and paid nothing twice |

### Could not tell

| Promise | Why |
|---|---|
| Q37 | **20 of 10,397 calls ended 5 to 8 s late,** which failed the checker. 19 of them came while all nodes or all executors were starting or replaying on four cores, 13 of those in the TypeScript process at two moments. It needs more cores to judge |

### Not checked

| Promise | Why |
|---|---|
| M7, M15 to M17, P9, P11, P13, P19, P21, P63, P83, P96, Q9 to Q12 | They need the full size, floods or timings, and there were four busy cores. Retries in an outage did not fill a member's watches, in two tries |
| M9 to M12, M18, M19, P12, Q3 to Q8, Q19 | Design and the nodes' insides, which a client's record does not show |
| P16, P73 to P75, P79, P80, P84, P85, P90, P91, P101, P102, Q59 to Q70, Q72, Q74 to Q77, Q79, Q80, Q82 | The operator's and the core's parts: power, nodes' disks, forks, the ceremony, releases |
| P95, P100, Q21, Q47, Q78 | They need retired or stolen keys, or a member's rekey or removal. No time |
| P25, P28, P29, Q13 to Q17, Q23, Q32 | The checker has no model of the refusals' rules, and the load no freezes, rekeys or forged drafts |
| Q34 to Q36 | The load edits and cancels no run, and has no import refused |
| Q48, Q58 | The console and the HSM. No time |

## Where the documents disagreed

A model listed these at `936464d3`, and another checked them against 0.4.0. *Narrowed* means that the promise now states a limit which the product always had.

| | They disagreed on | Now |
|---|---|---|
| D8 | Whether repair ends under a flood | P11 has the stronger statement |
| D9 | Whether a forced recovery can lose a saved transfer | It can. P2 and P87 are narrowed. B2200 and B2321 closed two ways to such a loss |
| D10 | One bad sector in old data, against P74 and P88 | Fixed in the code (B1184) |
| D11 | Going back to the last release | P91 names 0.2.0 as its exception, and the manual agrees |
| D12 | Why a process may stop | P20 is narrowed by a release that is too old, as in P101. The manual calls a lack of memory or a broken state a fault. A wrong PIN only prevents a start |
| D13 | A restored orderer's wait, against P18 | The assumptions say that such a node is no part of a quorum |
| D14 | What a wiped node does before it has its history | P15 is narrowed. Waiting would undo [the holders' early signing](packs.md) and [the echo's design](echo.md), and was not tried |
| D15 | A restored folder after a reboot | Mostly fixed in the code. P15 is unchanged, and the rest is [B2210](bugs/B2210-restored-folder-after-a-reboot.md) |
| D16 | A `ready` holder during a fork | Fixed in the code (B2073) |
| D17 | Exit code 1 after money has moved | A partial import now ends with 3. P40 says that a file's 1 may be for one payment. A late cancellation's 1 refuses the cancellation |
| D18 | Whether a bad row stops a `pain.001` | P43 is narrowed to CSV. It now says *pay* nothing, since an edit that fails its check sends notes (B2091) |
| D19 | Whether a gateway can cheat TypeScript | Only with retired keys, as P48 and its README now say. B2370 limited that to 30 s for executors' keys |
| D20 | What P19 leaves out | The HSM and small reservations are among its assumptions. Scattered junk is no exception, though there the bound is measured and not proved |
| D21 | Notes with no line in the access log | P62 is unchanged, and the two pages that promised more now agree with it. Logging those notes would cost each bulk a sync, and was not tried |
| D22 | What retired orderers' keys can do | P95 is narrowed to name nodes too, and P47 refers to it |
| D23 | What clocks decide | `SECURITY.md` now names holds, reads and revocation |
