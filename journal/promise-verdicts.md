# The promises, checked on real processes

These are the verdicts on [the frozen list](../docs/promise-list.md) for the code of **`abe3932f`**. Somebody who wrote none of that code
recorded and judged them with [`scripts/nemesis`](../scripts/nemesis/README.md). They say nothing of later commits.

**Two runs found no wrong answer, no lost payment and no new bug.** That is little: each had a few minutes of faults at about a hundred
transactions a second. A promise that [a known issue](../README.md#known-issues) breaks is broken, whatever these runs show.

```sh
scripts/nemesis/run --out seven --seed 33 --minutes 7 --size 7 --liars --sql --clocks --doctor      # 13 minutes
scripts/nemesis/run --out four --seed 34 --minutes 4 --cuts --clocks --roll rollback --doctor       # 12 minutes
```

They ran side by side on a saturated machine, and placed 107,487 transactions that were judged one by one. Processes got 237 SIGKILLs. There were
20 empty, 24 old and 10 damaged disks, 4 folders swapped under a running node, 10 rounds of torn tails, 28 spells of wrong clocks, and 29 cuts of links.
In the network of seven, two executors lied together beside one orderer, one storage node and five members, which left room for lost disks.

## Verdicts

*Held* means that no case in these two runs broke the promise. The last column names the open bugs that break it in other ways.

| Id | In these runs | Broken by |
|---|---|---|
| P1 | Held on 40 true and altered files that `verify` judged. The rest rests on the clients' own checks | |
| P2, P3 | Held on every place, 4,081 final balances and about 206,000 entries | |
| P4, P5, P78 | Held: two audits from genesis agree with every honest executor | |
| P6, P56 | Held on 16,098 reads | |
| P7 | Held on 326 transactions that were made without a quorum. There was no long outage | B75 |
| P8, P10 | Held under the lies that were drawn, with a third of each layer away or lying | |
| P9, P13 | Not checked | |
| P11 | Held on minutes of history. The others' waits were not checked | B31 |
| P12 | Not checked beyond a third of a layer | B26 |
| P14 | Held | B36 |
| P15, P16 | Held, also when every disk was put back to one old moment in turn, each as soon as the last node was `ready`, with no fence | B40, B75 |
| P17 | Held. The first new payment took at most 11 s | B35 |
| P18 | Held. No wait for `ready` took over 44 s | B26, B36 to B39 |
| P19 | Not checked | B58 to B62 |
| P20 | Held. No node exited by itself | B38, B45, B49, B80 |
| P21 | Held under short, weak floods and 7 spells of strangers | B31, B45, B57, B59 |
| P22 to P24 | Held on every answer, 233 conflicts that were never ordered, and 404 expiries | |
| P25 to P29 | Held on every verdict, with accounts opened, rekeyed, frozen and closed among the payments, and on overflows and wrong assets | |
| P30, P31 | Held on 221 expiries of holds and 11 liens whose lender was closed. At most a third of the orderers had wrong clocks | B64 |
| P32 to P35 | Held on 15,011 values, 646 pages and 441 statements. All indexes ended whole | |
| P36, P38 | Held, with payees' receipts that show both sides, and with hostile references | |
| P37 | Held for a stranger's body under a settled id. The vectors were not run here | |
| P39 | Held on 4 drafts. A `renew` that should succeed was not tried | |
| P40, P41 | Held, also with locked folders and unwritable floors, reports and receipts | |
| P42 | Held through kills, and on 9 restored or damaged journals | B85 |
| P43, P44 | Held on 4 imports, each killed up to three times. A bad row was tried for `account import` only | |
| P45, P46 | Held on 2 routes and 2 nettings, with bent bodies and a bent scheme | |
| P47 | Held for strangers | B48 |
| P48 | Held on about 1,100 reads a run through a lying proxy. `submit`, feeds and statements were not tried | |
| P49 | No key or token was in a log or an argument. No HSM was used | |
| P50 | Held through kills, and on 24 gateways whose journals were old, damaged, missing, torn or untouched | B85, B86 |
| P51 to P55, P58 | Held, with large bulks after a rekey. P53 met no long outage | |
| P57 | Held on 3,549 events, and on quiet streams | |
| P59 to P62 | Held, with 195 checks of tokens' limits | |
| P63 | Not checked | B49, B51 to B53 |
| P64 | Held | |
| P65 | Held for `GET` and `HEAD`, also with no ledger and beside a crowd. The console was not checked | |
| P66, P67 | Held through kills, and on 15 gateways whose records of files were treated likewise | B85, B86 |
| P68, P69 | Held on used ids and wrong totals, and on 175 statements | |
| P70, P71 | Held on about 5,800 rows, through 8 crashes | |
| P72, P74, P75 | Held. No torn tail was taken for damage, and no damaged node needed an operator. A limit on file size stood in for a full disk | |
| P73 | Held on 168 starts, and on the blocks and pieces of 20 stopped nodes | B39 |
| P76 | Held for what is kept. Deletion was not checked | |
| P77 | No honest node was blamed. That each lie leaves evidence was not checked | |
| P79, P80 | Held on 2 ceremonies with a cheating assembler, and on 48 inspections | |

Of the 19 callers that retried on a restored journal, 6 got their final answers. That took 313 to 408 s. The other 13 were still put off when
the run ended, at most 365 s after their restore. So a longer run should follow.

## That the check can fail

`--doctor` forges the record at least once for each check, and all 71 forgeries were caught on the first of these records. On earlier code the same
check showed B3, B5, B6, B10, B11, B13, B14, B15, B17, B18, B21, B22 and B23 on real processes. It did not show B1, B2 or B7, which need messages
to be held back at just the right moment, and it was not seen to show B4 or B12.

Four mistakes of its own were corrected on the way. It passed a member's origin to JavaScript as a number, which made a settled payment seem expired.
It signed a draft with an option that leaves out the folder's key. It gave the gateway no key for the accounts that it opened. And it did not reserve its
ports, so one run took another's; those runs were discarded unjudged.

## What it does not reach yet

- An outage longer than the id window, and the wiping of every disk in turn. Both were last run on `1826569b`, and showed only B17 and B22.
- Two colluding orderers or storage nodes, which these seeds did not draw. They were last run on `c6cf5506`.
- Slow and selective variants of the lies, relayed handshakes, members that hang up, and many processes of one member.
- Floods of a gateway, latency, bandwidth and the full size.
- A real power cut or mount, a snapshot of a payer's whole disk, an HSM, and the operators' joint recovery of ordering.
