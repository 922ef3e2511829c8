# Figures from before the cheaper ticks

This was the page on performance until [the work on ticks, batches and lanes](where-the-time-goes.md). "Now" means the commit that the text names. Most of the single runs are of commits on the way to 0.3.0.

The number that matters is the **worst p99**: the 99th percentile of the wait from due to a verified receipt, for the
worst-served member in its worst 10 s. Misses are in bold.

## On one machine

All 104 nodes and the clients shared a virtual machine of 32 AMD EPYC cores. There were 2 million accounts, with Zipf traffic, and a signature and a payment key on each transfer.
Every run saved every transfer, with no violation.

**With AVX-512, the machine carries the burst.** These are [single runs](half-pace.md#results) of `b9702c06`.

```sh
./granary bench --size full --keyed --warmup 70 --rate 40000 --duration 80
./granary bench --size full --keyed --warmup 70 --rate 15000 --duration 75 --burst 25:50:40000
```

| Transfers a second | Median wait | Worst p99 | Late by over 2 s |
|---|---:|---:|---:|
| 40,000 for 80 s, on 23.5 cores | 372 ms | 691 ms | none |
| 15,000, and then 40,000 for 50 s | 135, then 360 ms | 716 ms | none |

**With only AVX2 it does not, and it misses every target of the main job.** It saves about 31,000 a second in the burst. [`scripts/main-job`](../docs/bench.md#the-main-jobs-figures) prints these figures.
Each pair ran by turns. The liars ran three times, with the worst run in brackets, and **the others only once.** [The journal](where-the-time-goes.md) has every run, and says where the time goes.

```sh
scripts/main-job --burst-seconds 30 --profile       # and --checkout OLD_CHECKOUT
```

| | 0.4.0 | Now | Target |
|---|---:|---:|---:|
| The drill: late in a million | 999,000 | **847,000** | under 100 |
| Its median; longest wait | 55; 184 s | 12.6; **142 s** | longest 5 s |
| Six lying members at 15,000 a second: late in a million | 320,000 (491,000) | **314,000 (514,000)** | under 100 |
| Their longest wait | 11.3 (14.5) s | 7.6 (15.9) s | |
| A step from 15,000 to 40,000 for 30 s: worst p99 | 25.8 s | **23.7 s** | 1 s |
| The nodes' cores at 100 a second | 13.4 | **12.2** | 4 |

The host took processor time from 0.4.0's drill, which overstates the gain there. "Now" is `382fd315`, whose [clients wait up to 10 s](patient-clients.md) on a crowded machine, where the release's wait 3.5 s. The liars' rows are of `a7d6d457`, whose clients do not wait.

Without faults, at 15,000 a second on links with a round trip of 40 ms, one run of `463bff44` had a median wait of 496 ms, and **2,137** late in a million: `scripts/main-job --only calm --links 40:1000 --warmup 45`.
With no delay on the links, 0.4.0's `bc8288d8` had a median of 181 (221) ms, and a worst p99 of 429 (517) ms, in [three runs](cost-of-the-fixes.md). In [a later run](where-the-time-goes.md) on a busier host, 0.4.0's median was **1.7 s.**

A backlog takes much memory. Allow 250 MB for an orderer, up to 600 for a storage node, 2 to 4 GB for an executor, and up to a quarter of the machine for the benchmark itself.

## The targets at full size

| Target | Result |
|---|---|
| 40,000 a second for five minutes, with a worst p99 of 500 ms, or 1 s with AVX2 | **Missed,** as above. No run has lasted five minutes |
| A median of 120 ms at 15,000 a second | **135 ms,** or 184 with AVX2 |
| Normal waits within 10 s after a backlog has gone | Met in two runs of `f0e73a78`: the p99 was under 500 ms 3 and 5 s after the last late transfer was saved. The third ended too soon to tell |
| No wait over 2 s while a third of each layer is replaced, at 15,000 a second | **Not shown.** In [one run](replacing-under-load.md) of `b9702c06` with 200,000 accounts, at most 1.7 s of load was waiting in any sample. The epoch began after 130 s, when the load had ended, and no answer was checked |
| Payments within five minutes of wiping all orderers, at that rate | 33 s, in one run at **1,000** a second: `scripts/measure-epochs recover full 1000 50` |
| Every node and key replaced among liars, at that rate | Passed once at **3,000** a second, where [only the first third changed under load](campaign-runs.md#replacing-every-node): `scripts/measure-epochs renew full 3000 240` |

```sh
./granary bench --size full --keyed --rate 15000 --warmup 80 --duration 180 --faults scripts/faults/replace-a-third.csv
```

These targets are not measured:

- 2.5 times the highest rate at which 0.2.0 has a worst p99 under 1 s.
- 90% of that rate while twice it is offered for a minute, with waits under 2 s for members within their reservations.
- Normal waits 10 s after a cold start under load, and 80% of the highest rate 30 s after an outage of six minutes.
- `--dispersers 0` within 15% of the shortcut's CPU.

## The ceiling

These are single runs of 4/4/4 on 32 cores with AVX2. [The journal](ceilings.md) has every run, and the limits.

| Transfers a second | Offered | Worst p99 | Target, for two minutes under 1 s |
|---|---:|---:|---:|
| Shared signatures, through four stalls | **170,000** | **12.8 s** | 250,000 |
| A signature and a key each, through one | **95,000** | **3.6 s** | 150,000 |
| The same among 20 million accounts, uniformly | **70,000** | 515 ms | 105,000 |
| One member's one client | 100,000 for 20 s | 376 ms | 100,000 |
| Light members, beside 30 with backlogs | | **2.7 s** | 2 s |

```sh
./granary bench --accounts 20000000 --popularity uniform --signing each --keyed --warmup 20 --rate 70000 --duration 120
./granary bench --signing shared --paying-member 3 --warmup 15 --rate 100000 --duration 20
scripts/measure-payers commands --rows 240000 --capacity 300000
```

## An executor's start

With 12 million ids and keys on a cold disk, an executor loaded 2 million accounts in **6 to 10 s,** and 20 million in **22 s,** on four cores of a busy machine. The targets are 5 and 10 s.
[`StartCost`](../testing/testbed/src/test/java/granary/testbed/bench/StartCost.java) has the commands, and [the journal](executor-start.md) every run.
In the simulator, an executor that was paused for 30 s on a link that was 77% full was at the tip again after 135 s.

## The ways in

These are of `64d3b868`, or of `3b17c5a9` for 8, 256 and 2,048 callers and the large file, on 4/4/4 with 10,000 accounts and the same kind of machine. The one caller and the small commands are of `ad9612db`, and ran by turns with 0.2.0's, three times each. The other rows are one run, and 0.2.0's figures in them are [earlier ones](ways-in.md#measured).

| | 0.2.0 | Now | Target |
|---|---:|---:|---:|
| Payments a second through one gateway: singly, from 2,048 callers | 1,244 | **8,083** | 10,000 |
| In bulks of 100, from 256 callers | 1,148 | **29,934** | 40,000 |
| The same from 1,024 | | 30,453 | no less than from fewer |
| The same from 8, who now wait once more while the ledger binds each key | 3,295 | 3,691 | |
| Reads a second through one gateway, from 16 callers, in three runs of `bc8288d8` | | 7,469 (7,221) | |
| TypeScript: signed and submitted; by `transfer` | | **1,655; 957** | 2,000 |
| A statement of 100,000 entries: CSV; JSON; XML | | **3.2; 3.2;** 2.9 s | 3 s |
| One caller's median wait at the gateway | 120 ms | 43 (46) ms | no longer |
| `transfer` | 2.5 s | **1.18 (1.20) s** | 1 s |
| `balance` | 2.3 s | **1.02 (1.06) s** | 1 s |
| `pay` of one row | 3.6 s | 1.48 (**1.59**) s | 1.5 s |
| `pay` of 240,000 rows, at a capacity of 300,000 | | **13.6 s** | 5 s |

In nine starts of `ad9612db`, a gateway paid after 3.7 (4.0) s, where the target is 10 s. With no cache it took 8.2 (9.9) s. The difference is the reading of 4 million keys, at 877,000 (683,000) a second, where the target is 500,000.
The present cache [fills at about half that rate](bugs/B2450-key-cache-kept-a-hole-after-a-handover.md#cost), which misses the target.
The whole process took at most 630 MiB, and the cache took 140 bytes of disk a key.

```sh
scripts/measure-payers ways --warmup 12 --seconds 4
scripts/measure-payers commands                         # and --granary OLD_CHECKOUT/granary
time ./granary transfer --from 1 --to 2 --amount 1
scripts/measure-payers start
```

## Under faults, and on separate machines

One run of [the drill](../docs/campaign.md#the-drill) on 4/4/4 real processes (`5be7c4ca`) had no late transfer, and a longest wait of 1.87 s. **At full size on one machine [it fails](#on-one-machine),** and did so with AVX-512 too: in one run of `477cf7fb`, 656,000 in a million were late. Its parts had no late transfer in the simulator at full size, where the worst kept attack took 3.1 s. Ten faulty leaders in a row still make transfers late. [The journal](the-tail.md) has each run.

Real machines have [only older figures](figures-under-faults.md), and **those miss the target of two seconds.** On three sites, crashes, pauses and
simple lies cost about two seconds, and the worst attacks up to twelve, before their fixes. The peak load missed its targets there too.

The journal also has [the index's cost and refill](index-layout.md), [the gateway's speed](gateway.md) and [a day of history](figures-under-faults.md#a-day-of-history).
