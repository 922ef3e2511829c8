# Few fat batches, or many thin ones

## The problem

A transfer waits for its batch to be cut, so thin batches on short timers should be quicker, and many dispersers should
spread the work. But whatever is in it, a batch costs 60 pieces, 60 signatures, and a certificate of 2.7 KB that 44 nodes
check and 31 keep for good. The starting design estimated 110 ms of CPU for each and chose four dispersers. That had not
been tested against anything.

## What was built

Commit `7078230` takes the number of preferred dispersers, and a timer for each in place of the shared beat, from the
environment, and raises the batch quotas to match. A member has one home, so 45 dispersers is the thinnest that 45 members can
make. `4298817` takes it out. `e57d9d2` brings the number back for a second comparison, and `ef34f39` takes that out.

```sh
git checkout 7078230
DISPERSERS=45 CUT_TIMER_MS=200 scripts/trade-off thin --rate 10000 --warmup 35 --duration 30
```

All figures are measured unless it says otherwise: 31/60/13, shared signatures, the same 30 s of traffic, options taking turns on a 32-thread
EPYC with AVX2 and no AVX-512 that ran nothing else. Its host had other tenants. Every run there is listed, and none had a wrong or missing
answer. Layers are ordering / storage / execution / clients. Disk is what one node put in the tables that it keeps, before
compression, scaled to a day.

## At 10,000 a second

Votes still went from all to all, and on this processor signatures were still checked one by one.

| Dispersers | Batches/s | p50, ms | Worst p99, ms | Cores | Sent, MB/s | Disk, GB a day |
|---|---:|---:|---:|---|---|---|
| 2, on the beat | 20 | 162 | 291 | 6.8 / 4.4 / 6.3 / 2.6 | 9 / 84 / 5.8 / 5.6 | 6.1 / 22.0 / 60 |
| | 20 | 162 | 324 | 6.7 / 4.3 / 6.2 / 2.5 | 9 / 84 / 5.8 / 5.6 | 6.0 / 22.0 / 58 |
| | 20 | 163 | 319 | 6.7 / 4.4 / 6.4 / 2.5 | 9 / 84 / 5.8 / 5.6 | 6.0 / 22.0 / 60 |
| **4, on the beat** | 31 | 208 | 428 | 7.9 / 5.0 / 7.1 / 2.5 | 13 / 86 / 5.8 / 5.6 | 8.7 / 22.2 / 58 |
| | 30 | 206 | 429 | 7.8 / 5.0 / 6.9 / 2.5 | 12 / 86 / 5.8 / 5.6 | 8.5 / 22.2 / 58 |
| | 33 | 191 | 457 | 8.2 / 5.1 / 7.0 / 2.4 | 14 / 86 / 5.8 / 5.6 | 9.3 / 22.3 / 60 |
| 12, on the beat | 69 | 778 | 3,475 | 9.9 / 6.4 / 8.1 / 2.2 | 27 / 95 / 5.8 / 5.6 | 17.2 / 23.3 / 58 |
| | 78 | 1,114 | 3,935 | 10.2 / 6.6 / 8.0 / 2.0 | 32 / 99 / 5.9 / 5.7 | 19.5 / 23.9 / 59 |
| 4, each every 50 ms | 76 | 1,662 | 5,002 | 9.7 / 7.1 / 7.8 / 2.0 | 32 / 102 / 5.9 / 5.8 | 18.8 / 24.2 / 55 |
| 45, each every 200 ms | 55 | 21,207 | 35,161 | 8.7 / 8.6 / 9.9 / 1.5 | 149 / 223 / 9.6 / 10.4 | 13.4 / 28.8 / 37 |
| | 68 | 17,973 | 33,625 | 9.0 / 8.5 / 9.9 / 1.3 | 127 / 303 / 8.7 / 10.8 | 16.4 / 39.0 / 35 |
| 45, each every 50 ms | 83 | 30,106 | 64,030 | 10.3 / 9.0 / 9.0 / 1.0 | 112 / 305 / 7.2 / 10.5 | 17.0 / 39.5 / 25 |

The last three did not keep up: they saved 6,266, 6,228 and 4,259 a second. They never cut the 225 or 900 batches a second that
their timers allowed. The machine was full at about 75, and then fail-over and resending added their own load.

## At 25,000 a second

The challenger had won, so it was tried again at a higher rate, after votes went to a collector and batch verification
reached AVX2.

| Dispersers | Batches/s | p50, ms | Worst p99, ms | Cores | Sent, MB/s | Busiest disperser, MB/s | Disk, GB a day |
|---|---:|---:|---:|---|---|---:|---|
| 2 | 20 | 143 | 271 | 3.4 / 3.9 / 6.0 / 1.6 | 8 / 203 / 13 / 14 | 23.9 | 6.1 / 54 / 148 |
| | 20 | 148 | 227 | 3.6 / 4.2 / 6.4 / 1.7 | 8 / 203 / 13 / 14 | 23.9 | 6.1 / 54 / 149 |
| | 15 | 190 | 424 | 3.2 / 4.0 / 6.4 / 1.8 | 6 / 202 / 13 / 14 | 23.2 | 4.7 / 54 / 146 |
| **4** | 37 | 176 | 373 | 4.7 / 5.6 / 7.9 / 2.0 | 14 / 207 / 13 / 14 | 15.2 | 10.2 / 55 / 148 |
| | 40 | 146 | 277 | 4.3 / 4.8 / 6.6 / 1.6 | 15 / 208 / 13 / 14 | 15.2 | 10.9 / 55 / 148 |
| | 40 | 146 | 281 | 4.3 / 4.8 / 6.7 / 1.6 | 15 / 208 / 13 / 14 | 15.0 | 10.9 / 55 / 148 |

The worst run of each was in a round when the host kept the processors waiting. A receipt does not depend on any of this: its
paths follow the size of the block, not of the batch. Two more runs, at 40,000 a second on a machine that builds were
swamping, say nothing: two dispersers had a worst p99 of 10.5 s, and the run with four did not finish.

## The choice

**Fat batches, and four dispersers.** Thin ones lose on CPU, bytes, orderers' disk and, here, latency.

Two against four is close, and **on one machine two is cheaper**: by about 2 cores, and by 4.8 GB a day on each orderer. Its
lead in latency went once a batch was cheap enough for four to hold the quick beat. Four stays for the sake of separate
machines, and these reasons are worked out from the bytes above, not measured:

- Each of two sends 0.95 MB/s for every 1,000 transfers a second, and each of four 0.6. A link of 110 MB/s is then 52% full
  at 60,000 a second against 33%, and full at 115,000 against 180,000.
- A beat's pieces leave in one burst. At 40,000 a second that is 27 ms on the wire against 14, and beyond 25 ms the beat slows.
- When a disperser fails, half of the members must move rather than a quarter.

The number could follow the load. That was not built: a client's home would then move for two reasons, in the part of it that
is hardest to get right.

## Wrong guesses

- On paper a 50 ms timer trades some CPU for 25 ms of latency. It gave eight times the median. On separate machines,
  where the CPU is there to spend, it might still win; that was not tried.
- The shared beat was meant to brake a full machine. With 12 dispersers it did not: the machine stayed at 69 to 78 batches a
  second, where the slowest beat gives 30. We did not trace why.
- Four dispersers were taken for the fat end. Two were better on every count but the disperser's own load.

The starting design's 110 ms was right: from 20 to 40 batches a second cost 1.6 to 2.6 cores in the quiet runs, or 80 to 130 ms each.
