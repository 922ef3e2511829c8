# The figures of 4b4f6be1

These were the headline until five runs of `9fc37213`, on two kinds of machine, failed to repeat 40,000 a second. [Performance](../docs/performance.md) has the current figures.

## On one machine

Every figure here is of commit `4b4f6be1`, from before [the fixes of 0.2.0 and their cost](bugs/README.md#what-the-fixes-cost-together). It ran on one virtual machine with 32 AMD EPYC processors, AVX-512 and 125 GB, which did nothing else. All 104 nodes and the 45 clients
share it. There are 2 million accounts in an issued asset, five executors keep the index, and the nodes have their production settings for a shared machine. A transfer has 500 bytes and a reference.
**Each row is one run,** after 35 s of warm-up. Every transfer was saved and no history had a violation, unless the row says otherwise.

| Load | Median | Worst p99 | Target | An executor's CPU for each transfer; with the index |
|---|---:|---:|---:|---:|
| 40,000/s for 30 s, shared signatures, accounts opened after genesis, Zipf | 222 ms | 382 ms | 500 ms | 19.0 µs; 21.5 |
| The same, uniform | 245 ms | 446 ms | 500 ms | 22.4 µs; 24.8 |
| 12,000 transfers and 3,000 trades a second for 40 s. A trade has four legs and three signers, and releases a lien | 208 ms | 301 ms | 500 ms | |
| 15,000/s for 230 s, on opened accounts, while two executors are wiped | 189 ms | 816 ms | 2 s | |
| 40,000/s for 30 s, a signature on each transfer | 1.0 s | **14.3 s** | 1 s | 30 µs |
| The same for 5 minutes. The machine was full, and saved 38,600 a second | 1.0 s | **83 s** | 1 s | 27.5 µs; 29.6 |

The wiped executors were ready 10 s and 8 s after they started, and the target is 60 s. The second keeps the index, which it refills afterwards. They had 2 to 3 million ids to fetch, where a peak leaves 12 million.
In the first row the ledger took 566 CPU-seconds for a million transfers, and the busiest orderer sent 0.33 MB/s.

**An executor costs more than it did for the old table of founding accounts:** 17% more with Zipf traffic, where the target is 15%, and 38% more with uniform traffic than the table
did with Zipf. [The journal](one-register.md#the-whole-executor) has the comparison.

```sh
./granary bench --size full --warmup 35 --rate 40000 --duration 30 --signing shared --opened        # and --popularity uniform
./granary bench --size full --warmup 35 --rate 12000 --lien-trades 3000 --duration 40 --signing shared
./granary bench --size full --warmup 35 --rate 15000 --duration 230 --signing shared --opened --faults scripts/faults/wiped-executors.csv
./granary bench --size full --warmup 35 --rate 40000 --duration 300 --signing each
```

These runs need most of the machine's memory when a backlog builds. An orderer or a storage node takes about 250 MB, an executor 2 to 4 GB, and the benchmark's own process 5 to 35 GB. Its heap is [now limited](bugs/B220-memory-after-outage.md) to a quarter of the machine.
A machine with only AVX2 cannot carry 40,000 a second with all 104 nodes: the one that we tried saved about 26,000.

## Twenty million accounts

These are of the same commit and machine, with four nodes in each layer, 40,000 uniform transfers a second, and the index on.

| Founded accounts | Worst p99 | An executor's CPU for each transfer | Its memory |
|---|---:|---:|---:|
| 2 million | 284 ms | 22.0 µs | 2.0 GB |
| 20 million | 323 ms | 25.3 µs, which is 1.15 times as much; the target is 1.5 | 9.6 GB |

```sh
./granary bench --accounts 20000000 --warmup 20 --rate 40000 --duration 30 --signing shared --popularity uniform
```
