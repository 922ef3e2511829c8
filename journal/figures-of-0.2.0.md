# The figures of 0.2.0, and of the commits just after it

These are superseded. [Performance](../docs/performance.md) has the current ones.

## On one machine

These figures are of release 0.2.0, commit `9fc37213`, which had neither payment keys nor the echo. All 104 nodes and the clients shared one virtual machine of 32 cores.
There were 2 million accounts, with Zipf traffic. Each row is one run, unless it says otherwise.

| Offered a second | Signatures | Processor | Warm-up | Saved a second | Median | Worst p99 |
|---:|---|---|---:|---:|---:|---:|
| 100 | | AVX-512 | 90 s | 100 | 152 ms | 267 ms |
| 25,000 | one each | AVX-512 | 90 s | 24,793 | 208 ms | 431 ms |
| 40,000 | shared | AVX-512 | 90 s | **34,996** | 1.8 s | **18 s** |
| 15,000 | one each | AVX-512 | 30 s | 14,863 | 449 ms | **2.1 s** |
| 40,000 | one each | AVX-512 | 30 s | **19,098** | 12.7 s | **37 s** |
| 40,000, three runs | shared | AVX2 | | **17,670 to 30,357** | 4.5 to 14 s | **24 to 38 s** |

**The target of 40,000 a second is missed.** [An earlier commit's runs](figures-of-4b4f6be1.md) met it with shared signatures, but none of these five did.
In every row that misses, at least nine tenths of the transfers went through the members' own lanes. Late receipts send them there, and those lanes cost more than the shortcut, which makes more receipts late.

With four nodes in each layer, and 200,000 transfers a second offered with shared signatures, three runs saved 57,130 to 71,264 a second on 12 of the cores.

To run a row, give its rate, signing and warm-up:

```sh
./granary bench --size full --accounts 2000000 --rate 25000 --signing each --warmup 90
```

A backlog takes much memory. Allow 250 MB for an orderer or a storage node, 2 to 4 GB for an executor, and up to a quarter of the machine for the benchmark itself.

## What payment keys and the echo cost

Both releases ran by turns on a virtual machine with 32 AMD EPYC cores and only AVX2. Each figure is the median of three runs, and every answer was checked.
The journal has every run, for [the echo](echo.md#on-one-machine) and for [the keys](payment-keys.md#what-payers-see).

| 31/60/13 | 0.2.0 | Later | Commit | Target |
|---|---:|---:|---|---|
| 3,000 a second: median; worst p99 | 193; 323 ms | 198; 410 ms | `476c0e0f` | at most 25 ms more at the median |
| 15,000 a second, which overloads this machine in both | 1.1; **2.9 s** | **1.2; 3.3 s** | `f091b958` | the same |

| 4/4/4, at `aea826ea` | 0.2.0 | Later | Target |
|---|---:|---:|---|
| A single payment through the gateway: median; p99 | 115; 166 ms | **118; 172 ms** | no longer than in 0.2.0 |
| `pay` of one row; of 100,000 | 4.7; 8.7 s | 3.6; 13.3 s | |
| `balance` | 2.2 s | 2.5 s | |
| Median at 15,000 a second: plain; `--keyed` | | 194; 204 ms | |

| Payments a second through one gateway, at `28fd7362` ([runs](ways-in.md#measured)) | 0.2.0 | Later | Target |
|---|---:|---:|---:|
| Singly, from 2,048 callers | 1,244 | **7,082** | 10,000 |
| In bulks of 100, from 256 callers | 1,148 | **29,422** | 40,000 |
| The same from 8, who now wait once more while the ledger binds each key | 3,295 | 1,856 | |

At `476c0e0f` a gateway paid 4 s after its start, where the target is 10 s. With no cache it first read 4 million keys at **473,000 a second**, where the target is 500,000.
The whole process stayed under 630 MiB, and the cache took 140 bytes of disk a key.

```sh
./granary bench --size full --accounts 100000 --warmup 50 --rate 3000 --duration 15
./granary bench --size full --warmup 85 --rate 15000 --duration 30
./granary bench --accounts 200000 --warmup 10 --rate 15000 --duration 10    # and --keyed
scripts/measure-payers ways --seconds 7                                     # and --granary OLD_CHECKOUT/granary
scripts/measure-payers bulks --warmup 14 --seconds 5 --load 8x100 --load 1024x100 --load 256x100 --load 2048x1
scripts/measure-payers start
```
