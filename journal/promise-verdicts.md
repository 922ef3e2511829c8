# The promises, checked on real processes

These are the verdicts on [the frozen list](../docs/promise-list.md) for the code of **`161867cf`**. Somebody who wrote none of that code
recorded and judged them with [`scripts/nemesis`](../scripts/nemesis/README.md). Of later commits only [a few ordeals](#on-later-commits) were tried.

**Four runs found no wrong answer, and no payment that was lost or made twice. None passed every check:** see [what failed](#what-failed).
They are little evidence, since each had minutes of faults at about a hundred transactions a second. A promise that
[a known issue](../README.md#known-issues) breaks is broken, whatever these runs show.

```sh
run --seed 70511 --minutes 12 --size 7 --liars --sql --clocks     # the check as of 161867cf, which had no ordeals
run --seed 70513 --minutes 5 --size 7 --liars --sql --clocks      # the check as of 475b8a10
run --seed 70512 --minutes 0.5 --liars --cuts --stories unreachable_ledger,route     # a trial of the ordeals
run --seed 70514 --minutes 0 --liars --stories none --ordeals crowded_lane,heavy_frames
```

The machine had 32 cores and a load of up to 140. The counts here are of the two runs of seven, which placed 213,426 transactions that were judged one by one.
Processes got 363 SIGKILLs. There were 21 empty, 8 old and 12 damaged disks, 3 folders swapped under a running node, 16 rounds of torn tails, and 40 spells of wrong clocks.

## What failed

No check was loosened, and none of these runs was repeated. In the trial, a mistake of the check's own ended `crowded_lane` before its fault, so the last run made up for it.

| Check | What happened | Bug |
|---|---|---|
| *ready-in-time* | With no ledger, all 20 probes of `/ready` took over 5 s, and up to 5.8 s | [B200](bugs/B200-ready-misses-its-five-seconds.md), which is new |
| *only-liars-blamed* | In both runs of seven, executors logged that honest members were over their quota. No evidence names them | B185 |
| *crowded-lane-recovers* | Three minutes after one restart of their disperser, 16 gateways saved 41 and 61 of 2,400 transfers within 10 s. Before it they saved all | B36 |
| *suspended-lane-is-left* | Twice, a member with a healthy disperser saved nothing in two minutes | B37 |
| *reads-are-not-starved* | Behind a backlog on 2 Mbit/s, 16 and 41 of 45 reads got no answer in 30 s | B38 |
| *slow-messages-are-saved* | With 3.7 s on every link, a transfer was not saved in four minutes | B39 |
| *slow-route-holds-nobody-up* | Twice, a file that took no route waited 61 s with `wait=5` | B51 |
| *others-are-served* | Twice, one reader's look-ups made the gateway call a settled payment `unknown` | B52 |
| *route-token-is-bounded* | Twice, 200 requests that paid nothing left 2.8 MB for ever | B53 |

The ordeals did not show B35, which needs three faulty executors where these had two, nor B45 or B49. Nothing aims at B31, B46, B47 or B48, and only the variants of `flood` at B57.

## Verdicts

| Promises | In these runs |
|---|---|
| P1, P36 to P38 | Held on 65 true and altered files that `verify` judged, on payees' receipts, and on hostile references |
| P2, P3, P25 to P31 | Held on every place and verdict, about 4,200 final balances, about 407,000 entries and 542 expiries of holds |
| P4, P5, P76, P78 | Held: two audits from genesis agree with every honest executor. Deletion was not checked |
| P6, P32 to P35, P56, P57 | Held on 38,443 reads, 1,565 pages, 1,151 statements and 8,677 events, and on the first reads of 15 restored gateways |
| P7 | Held on 10,536 transactions that were made without a quorum |
| P8, P10 | Held under lies, with their slow and selective variants |
| P9, P12, P13, P19 | Not checked |
| P11 | Held on minutes of history. The others' waits were not checked |
| P14 | No answer was wrong, but **a restart cost more than time** (B36, B37) |
| P15, P16, P72 to P75, P80 | Held on those disks, on 292 starts and on 59 inspections. The disks were not replaced in turn |
| P17 | Held. The first new payment took at most 20 s |
| P18 | **Broken** by B36 to B39. After the storms it held, and no wait for `ready` took over 49 s |
| P20, P21 | Held. No node exited by itself. A gateway did only when its journal could not be written |
| P22 to P24, P50 to P55, P58 | Held on every answer, 463 conflicts that were never ordered, and 971 expiries. No outage outlasted the id window |
| P39 to P44, P66 to P69 | Held, also on restored and damaged journals. All 29 callers that the end of a run waited for got their answers, and 12 were cut short |
| P45, P46, P79 | Held. A slow route still paid both legs once |
| P47 to P49 | Held for strangers, on 5,360 checks of reads through a lying proxy, and on every log. No HSM was used |
| P59 to P62, P64 | Held, with 455 checks of tokens' limits |
| P63 | **Broken** by B51 to B53 |
| P65 | **Broken** by B200. No answer was a false 200. The console was not checked |
| P70, P71 | Held on about 21,700 rows |
| P77 | No honest node was blamed or convicted. **Honest members were blamed in logs** (B185) |

## On later commits

These runs had no storms, and all but the last had four nodes in each layer, so they are no verdict on those commits.

| Commit | What was tried | Result |
|---|---|---|
| `475b8a10` | `crowded_lane`, `partly_suspended_lane` | Every check passed |
| `bc5b917b` | The ordeals of the gateway and of routes, and `/ready` | All passed, except that **one probe of four took 5.1 s,** beside 300 strangers. The gateway's log has 4.2 s for it. The rest may have been spent in the check's own process, which was busy, but that was not shown. A process of its own now takes the time, and in one more run with that seed its slowest probe took 4.0 s |
| `47f6f959` | `heavy_frames`, `deaf_member` and `/ready` | Every check passed. The slowest probe took 4.2 s |
| `ebb379ee` | `narrow_link` and `crowded_memory`, with seven nodes in each layer | Every check passed, and no member was blamed |

## That the check can fail

`--doctor` forges the record at least once for each check. All 76 earlier forgeries were caught on the first record, and one or more for each of the nine new checks on later records.
All of those but *gateway-survives* have also failed on a real bug. On earlier code the check showed B3, B5, B6, B10, B11, B13, B14, B15, B17, B18, B21, B22 and B23 on real processes.
It did not show B1, B2 or B7, which need messages to be held back at just the right moment, and it was not seen to show B4 or B12.
[Its latest changes](replaced-tests.md#the-check-of-the-promises-waits-from-the-time-that-a-journal-names) have had no second reader.

## What it does not reach yet

- The wiping of every disk in turn, which was last run on `1826569b`. Old disks in turn, and an outage that outlasts the id window, were last run on `08b20c03`.
- Three faulty executors, a snapshot over a slow link, the heap of a repairing storage node, relayed handshakes, stolen certificates, and an account at its limit of holds.
- Latency, bandwidth and the full size.
- A real power cut, reboot or mount, a snapshot of a payer's whole disk or of memory, memos in a restored `pay`, an HSM, and the operators' joint recovery of ordering.
