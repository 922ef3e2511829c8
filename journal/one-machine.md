# 104 nodes on one machine

All figures are ours: single runs of 20 to 30 s at 31/60/13 with 2 million accounts, so they show directions and not
margins. Two kinds of 32-thread EPYC were used, with and without AVX-512, and rows from different kinds do not compare.

## Problem

The starting design estimated 21 cores for 40,000 transfers a second. The [baseline](baseline.md) took all 32 for 5,000,
with a p99 of 13 s. Ordering and storage alone took 19 cores, and took much the same at 2,000 a second.

## What the estimate left out

**Compiling.** It allowed 5 s a JVM. A profile of the whole machine had the optimising compiler at 41% of all samples. An
orderer runs thousands of methods a few hundred times a second each, so they keep coming due for minutes. Ordering and
storage nodes now give that compiler only the kernels: hashing, AES, the erasure code and the curve. Turning it off
altogether was not tried, since the JDK's SHA and AES intrinsics exist only there. Its share in those nodes fell to 0.2 cores.

**Waking up.** A message was budgeted at 27 to 49 µs, measured in a warm loop. Here 60 storage nodes spent 5.9 cores on
about 9,000 requests a second, most of them for a piece of 35 KB. Their profile is flat: kernel 24%, then Netty, TLS and
Protobuf at a few percent each. We read that as cold caches and the quick compiler's code. There was nothing to tune, so
the work became having fewer wake-ups.

**Saturation feeds itself.** Once the machine is full, clients suspect their dispersers and spread out, which makes more
batches, which cost more. In one run 594,000 of 799,000 transfers were sent again.

## Steps, at 40,000 a second with shared signatures

| Step | AVX-512 | Saved a second | p50 | p99 | Batches, views a second | Cores: ordering, storage, execution, clients |
|---|---|---|---|---|---|---|
| Baseline, less four commits | not noted | 13,052 | 53 s | 79 s | 38, 8.2 | 6.9, 8.4, 11.5, 3.5 |
| Frugal compiler; two dispersers, not four | not noted | 30,044 | 5.6 s | 14 s | 27, 8.0 | 6.2, 6.8, 11.5, 2.8 |
| Four again, on a fixed beat of 200 ms | no | 31,294 | 6.2 s | 8.9 s | 31, 7.4 | 6.2, 6.7, 11.3, 2.8 |
| Batch verification, first version | no | 22,069 | 11 s | 26 s | 24, 6.5 | 7.0, 9.5, 9.9, 2.1 |
| Adaptive beat, fewer reports, calmer clients | no | 31,016 | 6.9 s | 10 s | 28, 7.1 | 5.9, 6.9, 11.7, 3.1 |
| The same code | yes | 37,818 | 881 ms | 3.0 s | 28, 9.0 | 5.7, 7.7, 11.2, 2.8 |
| Plain pieces sent unasked; adaptive gathering | yes | 39,375 | 363 ms | 1.0 s | 22, 6.8 | 4.7, 6.0, 10.1, 3.2 |
| Staggered flushes; 10 s more warm-up | yes | 39,616 | 311 ms | 591 ms | 20, 7.7 | 4.5, 5.5, 9.3, 3.0 |

Several steps changed two things at once, and neither has been measured alone.

## The decisions

**A shared beat.** With dispersers cutting at their own times, a transfer waited up to 100 ms for a batch and then up to 80
for a block. When all cut at the same moments by the wall clock, the leader proposes as soon as the beat's certificates are
in, and the second wait is gone. That pays for a beat of 200 ms, which halves the batches.

- *Two dispersers* also halve them, but put 30 MB/s of pieces on each one's single thread, and left the views as they were.
- *A fixed 200 ms* taxes every network that has time to spare, and five storage tests rightly said so. So the beat follows the time
  that certificates take: 100 ms, 200 beyond 25 ms, and 400 beyond 160 ms. The slowest beat is the brake that saturation lacked.
- We expected 5 views a second from a 200 ms beat and got 9: under strain a beat's certificates arrive further apart than the
  leader's 25 ms, and each straggler had a view to itself. The leader now waits two rounds of votes, up to 80 ms. It is
  still 7 or 8.

**Plain pieces go to executors unasked.** Thirteen executors asked 20 holders each for every batch: 260 wake-ups. A holder
now sends its plain piece to all of them as it arrives. This was the largest step: storage's event loops went from 5.9
cores to 3.5, and fetching a batch from 172 ms to 36. Executors keep at most 1 MiB unchecked from each holder, and ask for
whatever did not come. The price is that a batch which is never certified is forwarded too, within its disperser's quota.
The disperser could send whole batches instead, but that is 65 MB/s from each of four machines. Argued, not built.

The withholding liars ignored requests only, so this would have silently disarmed them. They now drop unasked pieces too.

**Staggered flushes.** Every few seconds latency doubled for a second or two. Nodes of a layer write the same bytes into
equal buffers, so we suspected that they flush together. With buffers of random sizes the worst second's p99 went from 1.2 s to
0.8. The cause was inferred, not traced.

## What failed, or is unexplained

- Batch verification made things *worse* without AVX-512: its rehearsal never won, and kept trying, at 12 to 14% of the
  machine. It no longer tries there.
- Direct I/O for flushes was meant to spare the page cache, since clearing fresh pages took up to 9% of samples. Its one run
  fell on a host that was stealing the processors, so it says nothing, and it is off.
- Even with a backlog of seconds, 7 to 14% of the machine stayed idle. We do not know why.

## The second tuning

At this point 40,000 a second had a worst p99 of 774 ms with AVX-512, and did not keep up without it. Each layer's cost was then
attacked apart: [executors](executor-cost.md), [votes](vote-collection.md), [signatures on AVX2](batch-verification.md) and
[links](link-cost.md). They landed within half an hour of each other, so the whole network was measured only at a few points.
These are single runs of 30 to 120 s, alone on the machine with AVX-512.

| | Median | Worst p99 | Batches a second | Cores: ordering, storage, execution, clients |
|---|---:|---:|---:|---|
| f1419ab | 302 ms | 774 ms | 20 | 4.3, 5.7, 9.5, 3.1 |
| A collector, BoringSSL, cached classes | 251 ms | 764 ms | 26 | 3.5, 5.4, 9.7, 3.1 |
| Checkpoints at random times, a cheaper ledger and client; held to AVX2 | 159 ms | 295 ms | 40 | 4.5, 5.3, 9.2, 2.0 |
| cb2ce17 | 141 ms | 253 ms | 40 | 3.1, 5.2, 7.3, 1.8 |

**The tail was the checkpoint.** By the second, the p99 jumped every fifth, which is when all 13 executors wrote theirs. We had
put those jumps down to flushes, above, and staggered the wrong thing first.

**Savings came back as latency, not as idle cores,** because the beat quickens when it can. So the total fell only from 22.6 to 17.5.

**The beat had a trap.** On the slower machine it fell to 200 ms and stayed there, with a third of the processors idle. The limit
was a dispersal of 25 ms, the usual time there was 20 to 28, and a slower beat makes fatter batches, which took 44. With a limit
of 55 ms it stayed quick in three runs of three: medians of 166 to 192 ms against 172 to 212. The worst p99 did not improve
(323 to 429 ms against 367 to 444), but the host took far more time from two of the new runs, so that comparison says little. We kept
it for the medians, and because dispersers hold less.

**Lower thresholds for the quick compiler** cut an orderer's CPU by 12 to 15% in the minute after the warm-up, in two comparisons
within one network. Storage got them too, unmeasured. Stopping at the quick compiler altogether doubled the cost.

**Measuring was itself the bottleneck.** One machine holds one full network, and a trial takes three minutes. Most trials therefore ran
beside builds, and are quoted as such.

## What is left

Lies still cost over 2 s at their start. Storage's 5 cores are flat in the profile, and fall only with fewer batches: two
dispersers save about 2 cores, and [would fill a real link](batch-size.md). Executors spend 14 µs on a transfer, of which the ledger's own work is about 5.

## JVM options, side by side

Nodes of one network at 100 transfers a second were given different options in turn, so all met the same traffic and the same noise. It was one run with AVX2, on a host that withheld a fifth of the processors, so only the ratios count.

| Thousandths of a core | Orderer: first 90 s; fourth minute | Holder: the same |
|---|---:|---:|
| As it is | 153; 298 | 117; 128 |
| The optimising compiler for all code, with little inlining | 202; 254 | 143; 115 |
| The same, sooner and with less | 206; 261 | 150; 116 |
| No profiling in the quick compiler | 160; 300 | 130; 127 |
| More inlining in it, and Netty's checks off | 174; 289 | 136; 123 |
| Three times the young generation, touched at the start | 152; 292 | 117; 127 |

Only the optimising compiler gains, about 13% once warm, and it costs a third more while a network starts, which is when one machine is most short. Nothing was changed.
On executors, a larger touched heap and a later optimiser made no difference, and still less inlining cost 30%. A run at 15,000 a second did not end in time.
