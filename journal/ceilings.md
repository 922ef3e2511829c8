# The ceilings outside the executor

## The problem

Offered 200,000 transfers a second, 4/4/4 saved 57,000 to 71,000 with 20 of 32 cores idle (given). Fixed windows capped the rate whatever the charter's capacity, and so did the benchmark itself.

## What was lifted

One rule, `Capacity.scaled`, grows a window in proportion to a capacity above 70,000. A smaller capacity shrinks nothing, so every block of release 0.2.0 is still valid.

| Ceiling, in transfers a second | Where | Now |
|---:|---|---|
| 47,000 a lane | A disperser kept 32 batches for 700 ms each | It frees a batch once that is ordered, and the 32 are scaled, as are the holders' and orderers' quotas and heaps |
| 80,000 | The spare's window | 28,672, scaled. See [a late ledger](late-ledger.md) |
| 163,840 | A block's weight, and the spare's depth | Scaled. The format bounds it by the greatest capacity, and the certificate's check by the epoch's |
| 65,000 a member | The send window of 16,384 at 250 ms, and an executor's watches | Scaled |
| 160,000 on 4/4/4 | A holder forwarded 2 MiB a tick, and dropped the rest. A piece has up to 256 KiB there | 960 KiB of pieces do not wait for the tick |
| | Four such pieces fill a link. The disperser then waited for the next tick, or skipped a holder | It looks again after 4 ms. A client likewise paces its parcels |
| | Four signing threads, and one check of receipts at a time | A thread for each core, and 16 large proofs at once under a known seal |
| 70,000 | The benchmark's capacity, and its warm-up of at most 40,000 | Both follow its rate |

## Every run

All were on 4/4/4, on a quiet machine of 32 virtual AMD EPYC cores with only AVX2, with 2 million accounts and Zipf traffic unless the row says otherwise. Each is **a single run**, since the machine was scarce.
Every transfer was answered and checked, with no violation. `6fe30151` has the scaled windows, the dispersers' reports and [the executors' pipeline](executor-pipeline.md). `06abf217` adds the table's last four rows.

| Commit | Offered a second | Result | Cores: storage, execution, clients |
|---|---|---|---|
| `6fe30151` | Shared: 150,000 for 16 s, then 250,000 for 16 | Behind from the start. 144,775 saved over the run; worst p99 21.1 s | 3.7, 9.9, 6.4 |
| `06abf217` | The same | A p99 of 499 ms at 150,000, and then 118,000 to 208,000. 162,972 over the run; 13.3 s | 3.6, 10.0, 4.2 |
| `6fe30151` | Each, keyed: 90,000, then 150,000 | A p99 of 523 ms at 90,000. 90,649 over the run; 16.4 s | 3.6, 12.1, 7.6 |
| `06abf217` | The same | 465 ms. 88,828; 17.3 s | 2.6, 10.7, 6.4 |
| `06abf217` | Shared, one member: 100,000 for 20 s | Median 223 ms; worst p99 376 ms | 2.2, 5.2, 1.1 |
| `3b17c5a9` | Each, keyed, 20 million accounts, uniform: 70,000 for 120 s | 270 ms; 515 ms | 3.7, 10.8, 4.8 |
| `3b17c5a9` | Shared, uniform, a capacity of 170,000: 40,000, and 30 members dump 100,000 each | 128,000 to 182,000 saved. The other members' worst p99 was 2.7 s | 3.5, 10.5, 5.6 |
| `4dd38cfd` | Shared: 170,000 for 30 s, with 340,000 for 4 | 160,782 over the run; 21.8 s. The host was busy | 4.2, 10.7, 5.7 |
| That with [halved windows](late-ledger.md#wrong-guesses) | The same | 153,732; 16.7 s. For 8 s it saved 229,000 to 244,000 | 2.9, 9.0, 4.5 |
| The same | Shared: 170,000 for 120 s | 583 ms; 12.8 s. It stalled four times, and had a p99 under 420 ms before and between them | 3.8, 9.7, 3.9 |
| The same | Each, keyed: 95,000 for 120 s | 257 ms; 3.6 s. The p99 was under 425 ms for 85 s, and again 20 s after a stall began | 4.0, 10.5, 5.7 |

Halving acts only after an overload has begun. The stalls are most likely the one disk that all twelve nodes share. In the shared run a holder's pieces took 127 ms to sync on average, against 14 in the keyed one, and 320 views timed out.

| The ways in, with 10,000 accounts | `295c9787` | `3b17c5a9` |
|---|---:|---:|
| `pay` of 240,000 rows, at a capacity of 300,000; of one row | 22.5 s; 1.45 s | 13.6 s; 1.52 s |
| Single payments a second from 2,048 callers; the gateway's µs for each | 7,115; 850 | 8,083; 736 |
| Bulks of 100 from 256 callers; from 8 | 24,456; 3,769 | 29,934; 3,691 |

## What each change gained

The changes were timed in groups, so each is known only by its own counter.

| Change | Counter, in the first two runs | Before | After |
|---|---|---:|---:|
| Forwarding every piece | Batches that executors had not prefetched | 15,847 | 950 |
| Waiting for room | Pieces repaired; messages dropped | 74; 15 | 13; 0 |
| A holder's heap, scaled | Cores of its collector | 0.24 | 0.01 |
| A body is encoded and hashed once, where a keyed one was hashed three times and parsed twice | Cores of the signing threads, at a tenth more transfers | 1.20 | 0.92 |
| The benchmark's young generation, and compressed pointers, which a machine of 128 GB had lost | Seconds in pauses | 14.7 | 5.6 |

Not timed at all: checking proofs side by side, reviewing only late parcels, gathering the benchmark's rows for 19 ms, and the gateway's lesser inlining.

## How far from the roofline

| µs a transfer | Now | Floor, estimated | What the rest is |
|---|---:|---:|---|
| One client, shared signatures | 11 | 3 | Its one event loop takes 4.8, so it would be full at 200,000 a second |
| 45 clients, a signature and a key each | 69 | 25 | The native signature and its key were a quarter of a profile, and waking threads an eighth. The rest is flat |
| Four holders: shared; each | 22; 53 | 8; 20 | TLS, and writing each piece twice |

- **Shared signatures stop at the executors' serial steps,** with a third of the cores idle.
- **150,000 a second with a signature each does not fit this machine.** All three layers and the clients took 280 µs a transfer, which would be 42 cores. Batch signing by hand would save some, but would not run in constant time.
- **`pay` is far from 5 s.** About 4 s pass outside paying: the start, parsing, look-ups and the tally. Marking the file's pairs takes 4 more, and weighs as much as its rows, which take 5. A third of its processor
  time is the optimising compiler. Sorting rows by payer, to share signatures, was dropped on paper: the paths would take a row over one unit of weight.
- **Under overload the benchmark's own collector pauses for up to 0.5 s,** since its 45 clients share one heap. Those pauses count in the light members' waits.
- The benchmark keeps 77 bytes for each row, and its checker about 110 more. The run with 20 million accounts peaked at 11 GB, read its balances in 30 s, and was checked in 24. The one with 20 million rows took 13 GB and 43 s. Thirty million rows were not tried.

## The stalls are the disk

The suspects were the collectors, checkpoints, compaction, growing tables and the benchmark's own heap. So 190,000 a second with shared signatures were offered for 40 s, after 20 s of warm-up, while the device's
counters, RocksDB's warnings and the pauses were recorded. The quiet machine had only AVX2. Holders had 3 and 12 write buffers by turns. Every transfer was answered and checked, with no violation.

| Write buffers | 3 | 12 | 3 | 12 | 3 | 12 |
|---|---:|---:|---:|---:|---:|---:|
| Each second's p99 was under 1 s until, s | 10 | 24 | 24 | 28 | 24 | 26 |
| Written before that: the best 5 s, MB/s | 748 | 771 | 769 | 771 | 785 | 771 |
| After it: the worst 5 s under load | 567 | 586 | 556 | 585 | 587 | 556 |
| Saved a second over the run | 151,541 | 167,638 | 170,176 | 168,856 | 169,211 | 164,387 |
| Worst p99, s | 24.2 | 11.2 | 12.8 | 9.6 | 13.0 | 11.4 |
| A piece's mean wait for its sync, ms | 454 | 149 | 170 | 134 | 208 | 184 |
| Times that RocksDB held up a holder's writes | 206 | 0 | 0 | 0 | 0 | 7 |

**Five runs stalled once 25 to 30 GB had been written, and the device then took about 590 MB/s.** Presumably a cache of the host was full. Ten to fourteen cores were idle before the stall.
The twelve nodes write 4.0 kB a transfer, about half of it in each of storage and execution, so that disk sustains about 145,000 a second.
That predicts no stall below it: `7f23d3fd` carried **135,000 a second for 120 s,** with a median of 220 ms and a worst p99 of 421, on 14 cores, in one run.

- **The collectors were a wrong guess.** In those five runs the longest pause of the one node of each layer that was looked at was 127 ms for a holder and 53 for an executor. The benchmark's longest, up to 273, came after the stall.
- **Twelve buffers do not raise the rate.** They shortened the worst p99 in each pair, and take memory only while a flush is late: up to 72 MiB more for each column family.
- **The floor is half of those bytes,** since each piece, result and entry goes to RocksDB's log and then to a blob file. Files of our own, written once, would let this disk carry about 290,000.
  That changes what a crash and damage can leave, and was not built.

With a signature and a key each, the processors are the limit: [an overload](no-cliff.md#the-targets-measured) saved 102,000 a second on 25 cores.
