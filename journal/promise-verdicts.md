# The promises, checked on real processes

These are the verdicts on [the frozen list](../docs/promise-list.md) for the code of **`08b20c03`**. Somebody who wrote none of that code
recorded and judged them with [`scripts/nemesis`](../scripts/nemesis/README.md) as of `06019039`. They say nothing of later commits, which
include the fixes of [B190](bugs/B190-abandoned-recovery-beside-a-quorum.md), [B195](bugs/B195-chance-id-passes-for-a-run.md) and [B198](bugs/B198-another-user-takes-the-count.md).

**Two runs found no wrong answer, and no payment that was lost or made twice. Neither passed every check:** see [what failed](#what-failed).
They are little evidence, since each had minutes of faults at under a hundred transactions a second. A promise that
[a known issue](../README.md#known-issues) breaks is broken, whatever these runs show.

```sh
scripts/nemesis/run --out seven --seed 100 --minutes 11 --size 7 --liars --sql --clocks                    # 21 minutes
scripts/nemesis/run --out four --seed 101 --minutes 3 --cuts --clocks --roll rollback --outage kill-ordering   # 18 minutes
```

They ran side by side on a busy machine, and placed 122,774 transactions that were judged one by one. Processes got 278 SIGKILLs. There were
15 empty, 27 old and 8 damaged disks, 2 folders swapped under a running node, 15 rounds of torn tails, 32 spells of wrong clocks, and 12 cuts of links.
In the network of seven, two nodes of every layer lied together, beside five members. In that of four, all the orderers were down for six minutes.
The whole machine was also suspended by its host for about 96 s, which shows as the same gap in both records.
An earlier start of the same seeds, with an older version of the check, was stopped unjudged within two minutes.

## What failed

No check was loosened, and no run was repeated.

| Check | What happened | Judgement |
|---|---|---|
| *only-liars-blamed*, in both runs | Seven executors logged, in nine lines, that the honest member 40 "misbehaved: the sender is over its quota". Three of those lines came before the suspension, just after the outage | **A real finding, which is open as B185.** `BusyReadersTest` shows that the likely cause can give it. That member ran about ten gateways and commands with restored journals at once. Each recovery reads 16 feeds at a time, and an indexer queues 256 requests for a member, which is the likely cause. The log does not name the quota. No evidence names that member, and its callers got their answers |
| *ready-is-true*, twice in the run of four | A gateway with no ledger did not answer `/ready` within the 7 s allowed | One request spanned the suspension. The other came about 15 s after it, beside 300 strangers, while the other network restarted all its nodes. The gateway's own log has 503 after 5.6 s, so **the 5 s were missed.** Load is the likely cause, but that was not shown. It never said 200 |
| *goes-on*, once in the run of seven | One `pay` on a restored journal ended 47 s after the check had stopped waiting | **The check's patience was at fault.** It counts from the restore, and the journal from its first contact with the ledger. The suspension and a restart of all nodes put 154 s between them. The command named the time to try again, and the first try at that time found all 40 rows paid once |

## Verdicts

*Held* means that no case in these two runs broke the promise. The last column names the open bugs that break it in other ways.

| Id | In these runs | Broken by |
|---|---|---|
| P1 | Held on 55 true and altered files that `verify` judged. The rest rests on the clients' own checks | |
| P2, P3 | Held on every place, about 4,100 final balances and about 233,000 entries | B75 |
| P4, P5, P78 | Held: two audits from genesis agree with every honest executor, with 243 void batches | |
| P6, P56 | Held on 31,131 reads, and on the first reads of 7 restored gateways | B197 |
| P7 | Held on 4,551 transactions that were made without a quorum | B75 |
| P8, P10 | Held under lies of a full third of each layer at once | |
| P9, P13 | Not checked | |
| P11 | Held on minutes of history. The others' waits were not checked | B31, B46 |
| P12 | Not checked beyond a third of a layer | |
| P14 | Held | B36 |
| P15, P16 | Held, also when every disk was put back to one old moment in turn, each as soon as the last node was `ready`, with no fence | B40, B75, B181 |
| P17 | Held. The first new payment took at most 26 s | B35 |
| P18 | Held, with the one late `pay` above. No wait for `ready` took over 44 s | B36 to B40 |
| P19 | Not checked | B58 to B62 |
| P20 | Held. No node exited by itself. One gateway did, when its journal could not be written | B38, B45, B46, B49, B80, B196 |
| P21 | Held under short, weak floods and 12 spells of strangers | B31, B45, B57, B59, B196 |
| P22 to P24 | Held on every answer, 294 conflicts that were never ordered, and 3,893 expiries | |
| P25 to P29 | Held on every verdict, with accounts opened, rekeyed, frozen and closed among the payments, and on overflows and wrong assets | |
| P30, P31 | Held on 278 expiries of holds, and on liens whose lender was closed. At most a third of the orderers had wrong clocks | B64 |
| P32 to P35 | Held on 28,960 values, 1,262 pages and 909 statements. All indexes ended whole | |
| P36, P38 | Held, with payees' receipts that show both sides, and with hostile references | |
| P37 | Held for a stranger's body under a settled id. The vectors were not run here | |
| P39 | Held on 6 drafts. A `renew` that should succeed was not tried | |
| P40, P41 | Held, also with locked folders and unwritable floors, reports and receipts | |
| P42 | Held through kills and the outage, and on 12 restored or damaged journals | B85 |
| P43, P44 | Held on 9 imports, each killed up to three times. A bad row was tried for `account import` only | |
| P45, P46 | Held on 5 routes and 5 nettings, with bent bodies and a bent scheme | |
| P47 | Held for strangers | B48 |
| P48 | Held on about 4,200 checks of reads through a lying proxy. `submit`, feeds and statements were not tried | |
| P49 | No key or token was in a log or an argument. No HSM was used | |
| P50 | Held through kills, and on 20 gateways whose journals were old, damaged, missing, torn or untouched | B85, B86, B170 |
| P51 to P55, P58 | Held, with large bulks after a rekey, and after an outage longer than the id window | B86, B170 |
| P57 | Held on 4,431 events, and on quiet streams | |
| P59 to P62 | Held, with 325 checks of tokens' limits. Revoked tokens stayed so after 5 restores of `gateway/` | B169 |
| P63 | Not checked | B49, B51 to B53 |
| P64 | Held | |
| P65 | **The 5 s were missed,** as told above. No answer was a false 200. The console was not checked | |
| P66, P67 | Held through kills, and on 19 gateways whose records of files were treated likewise | B85, B86; by reading, [the rest of B125](bugs/B125-moved-iban-paid-twice.md) |
| P68, P69 | Held on used ids and wrong totals, and on 383 statements | |
| P70, P71 | Held on about 7,900 rows, through 8 crashes | |
| P72, P74, P75 | Held. No torn tail was taken for damage, and no damaged node needed an operator. A limit on file size stood in for a full disk | |
| P73 | Held on 249 starts, and on the blocks and pieces of 18 stopped nodes | B39, B181 |
| P76 | Held for what is kept. Deletion was not checked | |
| P77 | No honest node was blamed, and the evidence names exactly the six nodes and five members that lied. **An honest member was blamed in logs,** as told above | |
| P79, P80 | Held on 2 ceremonies with a cheating assembler, and on 45 inspections | |

Of the 25 callers that retried on a restored journal, 24 got their final answers. That took 308 to 492 s, or up to 825 s across the outage.
The last was cut short by the end of its run, 21 s after its restore.

## That the check can fail

`--doctor` forges the record at least once for each check. All 76 forgeries were caught on the record of a trial that was made shortly before, on slightly
older code. It was not run on these two records. On earlier code the check showed B3, B5, B6, B10, B11, B13, B14, B15, B17, B18, B21, B22 and B23 on real processes.
It did not show B1, B2 or B7, which need messages to be held back at just the right moment, and it was not seen to show B4 or B12.

A second reader tightened it before these runs. It had excused any exit or error of a node whose folder was swapped, and any error for the rest of a run
after a full or damaged disk. It had not demanded that callers on restored journals ever get an answer. The changes that the authors of fixes made to it
were found as strict or stricter, and their rule for an account's holds agrees with [the rules](../docs/ledger.md#limits).

## What it does not reach yet

- The wiping of every disk in turn, which was last run on `1826569b`.
- A lost disk of an honest orderer or storage node beside liars of its layer, which was last run on `abe3932f`.
- Slow and selective variants of the lies, relayed handshakes, members that hang up, and an account at its limit of holds.
- Floods of a gateway, latency, bandwidth and the full size.
- A real power cut, reboot or mount, a snapshot of a payer's whole disk or of memory, memos in a restored `pay`, an HSM, and the operators' joint recovery of ordering.
