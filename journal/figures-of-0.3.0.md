# The figures of 0.3.0

These are all the runs behind [Performance](../docs/performance.md), which has the commands. They are in the order in which they ran, on virtual machines of 32 AMD EPYC cores with only AVX2.
"Host wait" is how long the virtual processors waited for their host, in all.

## 15,000 a second, and a burst of 40,000

The load was 15,000 a second for 80 s, but 40,000 from 40 to 50 s. 9fc37213 has no `--keyed`, so it did less for each transfer. Waits are in ms, by due time, from `transfers.csv`.

| | 9fc37213 | f0e73a78 | 9fc37213 | f0e73a78 | 9fc37213 | f0e73a78 |
|---|---:|---:|---:|---:|---:|---:|
| Host wait, s | 71.4 | 45.1 | 4.0 | 2.2 | 1.2 | 8.3 |
| 0 to 40 s: median | | 180 | 893 | 172 | 719 | 172 |
| Worst p99 | | 364 | 2,512 | 294 | 2,792 | 289 |
| 40 to 50 s: median | | 4,614 | 5,429 | 4,516 | 5,790 | 4,063 |
| Worst p99 | | 19,852 | 17,297 | 17,870 | 17,307 | 16,013 |
| 50 to 80 s: median | | 1,069 | 1,423 | 969 | 1,352 | 800 |
| Worst p99 | | 19,525 | 16,435 | 17,800 | 17,195 | 15,555 |
| Saved a second, 40 to 45 s | 10,540 | 10,891 | 15,766 | 13,583 | 13,266 | 13,586 |
| 45 to 50 s | 10,665 | 28,551 | 21,078 | 22,017 | 20,494 | 28,893 |
| 50 to 55 s | 26,747 | 28,421 | 30,950 | 34,095 | 31,908 | 31,808 |
| 55 to 60 s | 24,723 | 26,273 | 29,509 | 26,384 | 30,630 | 24,947 |
| The burst's last transfer was saved at, s | | 69.6 | 66.5 | 67.6 | 67.3 | 65.9 |
| Backlog gone: the last save after a wait of over 2 s | | 77.9 | 75.5 | 74.9 | 75.7 | 69.9 |
| Each second's p99 is under 500 ms from | | not by 80 | not by 80 | 78 | not by 80 | 75 |
| The last second: median; p99 | | 666; 1,011 | 844; 1,305 | 171; 257 | 900; 1,205 | 157; 212 |
| Late in a million | | 355,341 | 359,554 | 338,900 | 374,409 | 317,806 |
| Over 5 s | | 229,049 | 310,583 | 215,595 | 327,636 | 161,675 |
| Blocks a second | | 7.9 | 5.0 | 8.0 | 5.3 | 8.3 |
| Cores: ordering | | 6.9 | 8.2 | 6.8 | 8.2 | 6.7 |
| Storage | | 5.3 | 5.6 | 5.4 | 5.5 | 5.3 |
| Execution | | 10.3 | 10.6 | 10.2 | 10.6 | 10.1 |
| Clients | | 3.2 | 2.8 | 3.1 | 2.9 | 3.1 |

A limit of 240 s cut off the first run as its load ended, with 103,790 transfers waiting. Its rates are from its progress lines, and its answers were not checked.
Each of the others saved all 1,451,089 transfers, with no violation and every balance checked.

- **The first phase is not a clean 15,000 a second.** The warm-up climbs to 40,000, which overloads both commits. 9fc37213 never came back from that, and f0e73a78 had by time 0.
  But 9fc37213 also [took 1.1 s at this rate](echo.md#on-one-machine) after a warm-up to only 15,000.
- **The burst still begins with a dip.** In its first 5 s less is saved than before it. [The likely causes](no-cliff.md#what-is-left) were not profiled again.
- **The busiest rate has not risen.** Both commits clear a backlog at about 30,000 a second, the later one with payment keys. A run without keys was not made.
- **The backlog's tail is slow.** From 60 s on about 20,000 a second or fewer were saved, though some transfers had waited over 10 s. We did not find out whose they were.
- 822e7071, which changes how a crowd of lanes shares a block, came after these runs.

## Replacing a third of each layer

One run of 64d3b868, at 15,000 a second for 60 s. The 34 newcomers were started at 2 s, on the same 32 cores. Host wait was 149 s, with the minute of commands before it, and so the worst of all these runs.

| Until, s | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 | 60 |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| Answered a second | 7,483 | 3,413 | 3,316 | 4,583 | 4,474 | 8,702 | 11,961 | 10,226 | 8,840 | 9,330 | 9,623 | 12,147 |

At 60 s, 429,017 of 899,531 were waiting. The rate then stayed between 6,954 and 13,125, and 17,039 still waited at 100 s. **So some waited over 40 s, where the target is 2.**
A limit of 260 s cut the run off while it read the balances. No answer was checked, and the output that was kept does not say whether or when the new epoch began.
Cold newcomers that compile and catch up on a nearly full machine are the first suspect, but this run cannot tell them from the host or the boundary. A lower rate was not tried.

## 100 a second

One run of 64d3b868 saved all 966 transfers, with no violation, a median of 147 ms and a worst p99 of 315. Ordering took 5.99 cores, storage 4.00, execution 2.62 and the clients 0.67.
It measured only 10 s after the default warm-up, so the compilers may still have been busy. 9fc37213 was not run beside it.

## The ways in

| Seconds | 9fc37213 | 64d3b868 | 9fc37213 | 64d3b868 | 9fc37213 | 64d3b868 |
|---|---:|---:|---:|---:|---:|---:|
| Host wait, with the other measurements of that turn | 9.3 | 149.1 | 1.6 | 1.2 | 0.6 | 3.4 |
| `pay` of one row | 4.14 | 1.82 | 3.78 | 1.65 | 3.73 | 1.54 |
| `pay` of 100,000 | 12.34 | 13.64 | 10.39 | 11.84 | 10.67 | 12.10 |
| `transfer` | 3.37 | 1.53 | 2.61 | 1.24 | 2.77 | 1.32 |
| `balance` | 3.05 | 1.23 | 2.22 | 1.18 | 2.33 | 1.02 |

A line added to a copy of `measure-payers` timed `transfer`, straight after the large `pay`. The 1,000 balances that each run read were right.
The fourth run was of all the ways, and all its 2,083,440 entries were right. Its statements took 3.18, 3.24 and 2.86 s.

| Callers × transfers | A second | Median, ms | p99 | The gateway's µs each |
|---|---:|---:|---:|---:|
| 1 × 1 | 10 | 36 | 135 | 9,487 |
| 256 × 1 | 2,173 | 104 | 209 | 796 |
| 2,048 × 1 | 7,512 | 261 | 454 | 808 |
| 8 × 100 | 2,005 | 400 | 418 | 189 |
| 64 × 100 | 14,634 | 415 | 654 | 111 |
| 256 × 100 | 24,454 | 969 | 1,281 | 128 |
| 1,024 × 100 | 30,453 | 3,010 | 3,470 | 130 |

256 callers of bulks got less than in [any run of 28fd7362](ways-in.md#measured), on another machine.
`measure-payers start --keys 2000000 --steps 1` was cut off after about 70 s, before its first figure. So the rate of reading keys is not measured since [the cache's writes changed](quick-commands.md#a-large-pay-and-the-key-cache).

## A burst of 30 s, after the default warm-up

ffd76052 has [the half pace](half-pace.md). The machine had only AVX2. 9fc37213 again ran without `--keyed`.

```sh
./granary bench --size full --accounts 2000000 --signing each --keyed --rate 15000 --duration 70 --burst 25:30:40000
```

Waits are in ms, by due time, and rates are by the time of saving. Both are from `transfers.csv`, as are 9fc37213's counts of late transfers.
A phase's worst p99 is of its worst member in its worst 10 s, counted from the phase's start.

| | 9fc37213 | ffd76052 | 9fc37213 | ffd76052 | 9fc37213 | ffd76052 |
|---|---:|---:|---:|---:|---:|---:|
| Host wait, s | 115.2 | 10.8 | 2.9 | 0.9 | 0.6 | 0.7 |
| Due but unanswered, 50 s into the warm-up | 509,600 | 299,102 | 418,539 | 200,830 | 322,609 | 155,132 |
| **15,000 a second, 0 to 25 s:** saved a second | 12,026 | 14,852 | 14,277 | 14,817 | 14,351 | 14,827 |
| Median | 4,305 | 338 | 2,384 | 184 | 1,112 | 182 |
| Worst p99 | 26,155 | 2,400 | 6,513 | 454 | 3,778 | 502 |
| **40,000, 25 to 55 s:** saved a second | 8,541 | 23,510 | 18,014 | 34,302 | 29,178 | 30,519 |
| Median | 45,249 | 8,528 | 16,569 | 2,038 | 5,173 | 3,543 |
| Worst p99 | 80,600 | 39,358 | 48,877 | 22,863 | 34,442 | 26,391 |
| Answered a second in its first 5 s | 11,724 | 14,974 | 14,063 | 23,716 | 17,189 | 19,145 |
| In its best 5 s | 12,334 | 27,647 | 22,200 | 40,997 | 34,374 | 36,661 |
| Waiting at its end | 1,020,408 | 498,259 | 679,257 | 175,850 | 341,309 | 289,216 |
| **15,000, 55 to 70 s:** saved a second | 11,288 | 25,883 | 18,832 | 26,365 | 25,865 | 29,727 |
| Median | 45,980 | 8,979 | 17,760 | 555 | 3,860 | 1,067 |
| Worst p99 | 69,030 | 25,813 | 39,275 | 11,863 | 23,429 | 17,462 |
| **The whole run:** the last save, s | 125.1 | 81.6 | 95.0 | 71.1 | 79.5 | 73.2 |
| Late in a million | 998,580 | 761,254 | 936,145 | 357,779 | 806,527 | 623,368 |
| Over 5 s | 1,510,227 | 1,138,677 | 1,327,197 | 255,311 | 727,485 | 460,676 |
| Blocks a second | 4.3 | 4.6 | 4.2 | 6.7 | 4.0 | 6.6 |
| Cores: ordering | 7.3 | 5.3 | 7.4 | 5.6 | 7.3 | 5.7 |
| Storage | 6.3 | 5.1 | 6.1 | 5.4 | 6.0 | 5.4 |
| Execution | 10.7 | 12.2 | 11.2 | 11.6 | 11.4 | 11.9 |
| Clients | 3.5 | 3.2 | 3.2 | 3.2 | 2.8 | 3.2 |

No run was cut off. Each saved all 1,799,950 transfers, with no violation and every balance checked.

- **With only AVX2, neither commit carries the burst.** ffd76052's worst p99 was 23 to 39 s, where the target is 1 s. [The runs that did carry it](half-pace.md#results) were on another machine, with AVX-512.
- **ffd76052 waited less in every phase of every pair,** with payment keys. But the ranges overlap in the burst: its worst run saved less than 9fc37213's best.
- **The machine's speed drifted.** 9fc37213's rate in the burst more than trebled from its first run to its last. In the last pair, which had the least host wait, ffd76052 saved only 5% more.
- **The warm-up overloads both commits,** since it climbs to 40,000. ffd76052 was back to normal waits at time 0 in two runs of three, and 9fc37213 in none.
- **The burst still begins with a dip,** of 15,000 to 24,000 a second for 5 s. That alone leaves 86,000 to 129,000 waiting.

## Single payments, commands and a gateway's start

These ran on 4/4/4 with 10,000 accounts and only AVX2. A short script called the functions of `scripts/payers`: 64 callers warmed the gateway for 10 s, then one paid for 20 s, and eight for 8 s.
It then timed each command twice. The loads differ only in length from those of the first command here.

```sh
scripts/measure-payers singles --warmup 10 --seconds 20 --load 1x1 --load 8x1 --load 64x1    # which ends with 64 callers again
scripts/measure-payers start --keys 4000000 --steps 1
```

| | 9fc37213 | ad9612db | 9fc37213 | ad9612db | 9fc37213 | ad9612db |
|---|---:|---:|---:|---:|---:|---:|
| Host wait, s, with the starts below | 4.4 | 8.5 | 2.0 | 0.9 | 0.3 | 4.0 |
| One caller: median; p99, ms | 123; 168 | 43; 137 | 120; 166 | 43; 142 | 110; 164 | 46; 135 |
| Eight callers | 200; 208 | 100; 117 | 199; 213 | 100; 117 | 200; 208 | 100; 110 |
| The warm-up's 64, from cold | 201; 452 | 101; 383 | 201; 537 | 100; 469 | 200; 433 | 102; 504 |
| `transfer`, s | 2.47, 2.45 | 1.19, 1.17 | 2.56, 2.48 | 1.17, 1.11 | 2.38, 2.55 | 1.18, 1.20 |
| `balance` | 2.40, 2.12 | 1.06, 1.01 | 2.47, 2.16 | 0.91, 1.05 | 2.32, 2.28 | 1.03, 1.00 |
| `pay` of one row | 3.93, 3.44 | 1.48, 1.59 | 3.85, 3.55 | 1.47, 1.48 | 3.64, 3.55 | 1.57, 1.48 |
| Entries in the feeds, all right | 6,854 | 13,520 | 6,784 | 13,102 | 7,084 | 12,870 |

No run was cut off, and the 1,000 balances that each read were right.

- **A single payment waits less than with 9fc37213,** which was the target. One caller makes only about 120 to 200 payments in a run, so its p99 is about the second longest wait.
  It pauses at random between them. Eight callers do not, so they fall in step with the ticks.
- **`transfer` misses its 1 s** by 0.18 s at the median, and `balance` by 0.02. `pay` met its 1.5 s in four tries of six.

Each of ad9612db's turns then filled a new log with 4 million keys, and timed a gateway from the command that starts it to its first settled payment.
[As before](key-log.md#reading-a-log-into-a-cache), the rate is the keys over the time that a start without a cache takes beyond one with it.

| Turn | With a cache, s | Without | Keys a second | Peak memory without, MiB |
|---:|---:|---|---|---|
| 1 | 4.00 | 8.75, 9.25, 9.86 | 842,000, 762,000, 683,000 | 578, 592, 444 |
| 2 | 3.20 | 7.76, 7.29, 7.54 | 877,000, 978,000, 922,000 | 602, 579, 630 |
| 3 | 3.68 | 8.90, 8.12, 8.16 | 766,000, 901,000, 893,000 | 459, 619, 597 |

**Both targets are met in all nine starts:** 500,000 keys a second, and a payment within 10 s. The median is 877,000, where 476c0e0f read 473,000 on another machine.
Over the whole start, with nothing subtracted, the rates are 406,000 to 549,000. The cache had 532 MiB of tables each time, and the 1,000 balances that were read were right.

## A burst of 10 s, at 146fbaca

The machine had only AVX2, and 9fc37213 ran without `--keyed`. Waits and rates are as for the burst of 30 s. The load ends with the burst, so its waits cannot be compared with those above. ed05e28 was not run.

```sh
./granary bench --size full --accounts 2000000 --signing each --keyed --warmup 50 --rate 15000 --duration 30 --burst 20:10:40000
```

| | 9fc37213 | 146fbaca | 9fc37213 | 146fbaca | 9fc37213 | 146fbaca |
|---|---:|---:|---:|---:|---:|---:|
| Host wait, s | 73.9 | 26.2 | 27.6 | 13.5 | 6.7 | 15.3 |
| **15,000 a second, 0 to 20 s:** median | 1,872 | 239 | 1,599 | 209 | 1,126 | 201 |
| Worst p99 | 4,739 | 684 | 4,244 | 530 | 2,768 | 449 |
| **40,000, 20 to 30 s:** saved a second | 13,538 | 21,654 | 18,101 | 25,107 | 20,085 | 24,686 |
| In its first 5 s | 14,062 | 16,184 | 13,577 | 14,199 | 14,478 | 20,238 |
| Median | 7,150 | 3,438 | 5,286 | 3,156 | 4,920 | 2,731 |
| Worst p99 | 14,587 | 9,518 | 12,700 | 8,207 | 11,060 | 7,883 |
| **The whole run:** the last save, s | 40.6 | 36.6 | 38.2 | 34.3 | 37.1 | 34.0 |
| Late in a million | 745,360 | 523,720 | 683,622 | 516,666 | 569,769 | 470,869 |
| Over 5 s | 334,487 | 85,394 | 243,149 | 36,706 | 186,243 | 42,111 |

No run was cut off. Each saved all 699,910 transfers, with no violation and every balance checked.
