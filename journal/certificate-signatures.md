# Ed25519 lists, or BLS aggregates

## The problem

An availability certificate lists 40 signatures and a vote certificate 21. They are nearly all of what orderers send and keep,
and a finalization is in every receipt. A BLS aggregate is one point and a bitmap. The starting design put the two at the
same CPU, with up to 9 GB a day saved on each orderer, and left the choice open.

## What was built

Commit `287f021` makes every vote and every holder's promise in a local network a BLS12-381 signature, and `2a5b1ce` takes that
out again. It uses `foundation.icon:blst-java:0.3.2`, the one binding of blst that we could get.

- Signatures are in G1 (48 bytes), the cheaper group to sign in and add. Genesis holds each key with its proof of possession, and
  cannot be read if one is false.
- A disperser or collector adds up a quorum and checks once. Only if that fails does it halve its way to the culprits, who
  are checked alone from then on. Only the sum is checked for the subgroup.
- Transfers, batch headers and executors' attestations stay Ed25519.

A small network ran on it with a holder that forged promises, a withholding disperser, an equivocating orderer and a rolled-back
one. Each was caught, and no answer was wrong. The simulator, the ceremony and trials on several machines were not converted.

## On the same traffic

31/60/13, 10,000 transfers a second with shared signatures for 30 s, timed alternately against `e57d9d2` on a 32-thread EPYC with AVX2 and no
AVX-512 that ran nothing else. Both have the collector, and the lists have batch verification. Layers are ordering / storage /
execution / clients. Disk is what one node put in the tables that it keeps, before compression, scaled to a day.

```sh
git checkout 287f021    # or e57d9d2
scripts/trade-off bls --rate 10000 --warmup 35 --duration 30
```

| | Batches/s | p50, ms | Worst p99, ms | Cores | In all | Sent, MB/s | Disk, GB a day |
|---|---:|---:|---:|---|---:|---|---|
| **Lists** | 40 | 143 | 283 | 4.9 / 4.9 / 5.9 / 1.7 | 17.3 | 14.5 / 88 / 5.8 / 5.6 | 10.9 / 22.5 / 59 |
| | 40 | 132 | 200 | 4.4 / 4.3 / 4.9 / 1.5 | 15.0 | 14.5 / 88 / 5.8 / 5.6 | 10.9 / 22.5 / 59 |
| | 40 | 138 | 267 | 4.6 / 4.5 / 5.1 / 1.5 | 15.7 | 14.5 / 88 / 5.8 / 5.6 | 10.9 / 22.5 / 59 |
| BLS | 31 | 200 | 362 | 6.2 / 5.0 / 5.6 / 2.0 | 18.8 | 1.0 / 83 / 5.0 / 5.6 | 0.65 / 22.3 / 59 |
| | 40 | 153 | 249 | 6.5 / 4.9 / 5.5 / 1.8 | 18.8 | 1.2 / 83 / 4.9 / 5.6 | 0.79 / 22.5 / 60 |
| | 26 | 222 | 940 | 7.6 / 4.4 / 5.2 / 2.0 | 19.1 | 2.5 / 82 / 5.0 / 5.6 | 0.55 / 22.1 / 60 |

The host kept the processors waiting in the first run of each, and three times as much in BLS's last, so its 940 ms should not
be held against it. The middle runs are the fair pair: **BLS costs 3.8 more cores and 21 ms.** Where it cut fewer
batches, the beat had slowed.

| Bytes, from the layouts | Lists | BLS |
|---|---:|---:|
| An availability certificate's signatures | 2,642 | 58 |
| A vote certificate's | 1,388 | 54 |
| A seal | 1,945 | 611 |
| A receipt, with paths of 10 and 20 hashes | 3,052 | 1,718 |

| One thread's CPU, on a busy machine | Ed25519 | BLS |
|---|---:|---:|
| Sign | 7 µs | 200 µs |
| Check one | 47 µs | 1,490 µs |
| Check a certificate of 40 | about 450 µs with AVX2, from [batch verification](batch-verification.md)'s 11.3 µs each | 1,560 µs |
| Add up 40 | | 760 µs |

## The choice

**Lists.** BLS cuts ordering's traffic twelvefold and its disk fourteenfold, but neither is short. The busiest orderer sends
0.7 MB/s, and its 11 GB a day do not grow with the load, while a holder already keeps 22 and an executor 59. The saving is 13% of the whole
ledger's disk at this rate, and about 4% at 40,000 a second. CPU and latency are what we lack. Three things that no
figure shows point the same way:

- **No single vote can be taken out of an aggregate.** An orderer learns that its disk has gone back in time when peers show it
  its own later votes, and with a collector most peers see those only in certificates. The start check had to be taught to show whole certificates.
  Evidence of a vote that conflicts with one inside a certificate is simply lost in this version.
- Anybody can check a receipt with an Ed25519 library. BLS needs a second kind of key, and pairings.
- The binding dates from 2023, and has no portable fall-back. Its x86 library uses `mulx` and never asks `cpuid`.

## Wrong guesses, and what a proponent could still do

"The same CPU" was true of checking a list one signature at a time: 40 × 30 to 47 µs is 1.2 to 1.9 ms. Batch verification made lists nearly three times
cheaper, and that decided it.

Two savings were not built. Orderers spend a pairing check on the leader's vote in each proposal, about 0.45 cores in all. And a
block's four certificates could share one final exponentiation; from 380 µs for a Miller loop and 520 for that, we estimate
0.8 ms each, or up to 1.3 cores less. Together they would close about half of the gap.

Look again if committees grow beyond about 200 nodes, where a quorum's list costs as much to check as a pairing, or if orderers'
disks become dear. Fewer dispersers ([batch size](batch-size.md)) would be the cheaper way to nearly halve those.
