# The baseline

The first whole ledger, before any tuning: commit `ed05e2865102cb3f6cd661050daa1d5285332fca`, tagged `baseline`. All figures
here are ours, from a virtual AMD EPYC with 32 threads and no AVX-512 that ran nothing else. Its host had other tenants.

## Its figures, and those of a later commit

```sh
./granary bench --size full --accounts 2000000 --rate 5000 --duration 60 --signing each
```

The two commits ran alternately, each after 45 s of warm-up. Every run had 104 nodes, saved all 299,413 transfers, and had no
violation.

| Run | Commit | p50 | p99 | Worst p99 | Reads' p99 | Cores | CPU-seconds a million | Processors waited for the host |
|---|---|---:|---:|---:|---:|---:|---:|---:|
| 1 | baseline | 16.4 s | 22.8 s | 34.8 s | 6.9 s | 27.5 | 7,058 | 540 s |
| 2 | ff1178d | 264 ms | 398 ms | 519 ms | 34 ms | 19.9 | 4,011 | 259 s |
| 3 | baseline | 1.6 s | 3.8 s | 5.6 s | 1.6 s | 28.0 | 5,667 | 116 s |
| 4 | ff1178d | 239 ms | 375 ms | 472 ms | 31 ms | 20.8 | 4,185 | 140 s |
| 5 | baseline | 2.5 s | 5.7 s | 8.1 s | 2.6 s | 29.0 | 5,889 | 71 s |
| 6 | ff1178d | 179 ms | 327 ms | 447 ms | 33 ms | 23.6 | 4,743 | 4 s |

The first run lost the most to the host, so the baseline's median of 8.1 s is the fairer figure. The later commit spends
*more* CPU when it has more, because its beat quickens.

## Its highest sustained rate

**About 5,000 a second with a signature each,** with seconds of latency: runs 3 and 5 saved 98% of that rate during the load, on
a full machine, and run 1 did not keep up. No rate that we tried had a p99 under 1.7 s. Single runs of 30 s:

| Signing, rate | Saved a second during the load | p99 | Worst p99 |
|---|---:|---:|---:|
| each, 2,000 | 1,983 | 1.8 s | 2.8 s |
| each, 3,000 | 2,889 | 5.2 s | 7.1 s |
| shared, 5,000 | 4,785 | 4.2 s | 5.1 s |
| shared, 8,000 | 7,141 | 7.9 s | 10.1 s |

In the last three the backlog shrank in the second half, since the JVMs were still compiling. So a longer warm-up would
sustain more, and the ceiling with shared signatures was not found. [Where the time went](one-machine.md).
