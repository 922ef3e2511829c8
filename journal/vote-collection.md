# Votes to all, or votes to a collector

This collector was [removed](lanes.md), and [a simpler one](collected-votes.md) came later.

## The problem

On one machine the 31 orderers took 4.3 to 4.5 cores at 7 views a second, whatever the load: about 20 ms for each node
and view. A view was 1,860 messages, and a message [costs most when it wakes a node](link-cost.md). The aim was 2 cores.

## The two sides

**To all** (last in commit e815c2d, taken out by 8f06c34). Every vote goes to every orderer, and each makes its own
certificate. A block is final three message delays after it is proposed.

**To a collector.** Votes to notarize and to finalize go to the view's leader, which sends everybody the certificate. That
is 150 messages and five delays. The leader was chosen because it has just shown that it is alive, and because a view
that depends on it already then depends on nobody else.

Both commits ran the same traffic, alternately, three times each, on a 32-thread EPYC without AVX-512 that ran nothing
else: `bench --size full --rate 10000 --signing shared --accounts 200000 --warmup 45 --duration 40`. The figures are
medians, with ranges. Five of the runs had 10 views a second, and one of those to all had 9.2.

| | To all | **To a collector** |
|---|---|---|
| Ordering's cores | 6.35 (6.16 to 6.70) | **4.53** (4.47 to 4.71) |
| p50 | 138 ms (134 to 169) | 133 ms (133 to 136) |
| Worst p99 | 335 ms (313 to 374) | **239 ms** (228 to 259) |
| From a certificate's arrival to its finalization, mean | 31 ms (30 to 43) | 29 ms (28 to 29) |
| Sent by the layer, mostly blocks to followers | 15.6 MB/s | 14.5 MB/s |
| Written by the layer, and syncs | 8.4 MB/s, 622 a second | the same |

On one machine the two extra hops cost less than the waiting for a processor that they save. On a long link they are
paid in full. The simulator shows that, with 31 orderers, four certificates every 200 ms, and one seed. A wait runs from
a certificate's leaving its disperser to a follower's holding its final block.

| Wait, ms | To all | To a collector |
|---|---|---|
| Links of 0.5 to 2 ms: p50, p99 | 21, 34 | 24, 39 |
| Links of 8 to 32 ms, so a 40 ms round trip, that lose 0.1%: p50, p99 | 122, 144 | 162, 187 |
| Ten leaders in a row are paused: the longest, on short and on long links | 700; 1,612 | 707; 1,514 |
| Ten in a row propose, but keep their votes and certificates | 224; 476 | 78; 345 |
| Ten in a row give those to half of the others | 124; 280 | 76; 268 |
| Sent among orderers, for each, with no fault | 41 KB/s | 22 KB/s |

**The collector was chosen.** It costs one round trip where machines are far apart and the target is a second, and it gains
100 ms and nearly two cores where the target is half that. Choosing by the measured length of a round was considered and
not built: a busy machine looks like a long link, and would answer by making twelve times the messages.

## Why Simplex's arguments still hold

A certificate is checked whoever sends it, and the rules for signing did not change, so safety is as it was. For liveness,
a vote whose certificate has not come within about 50 to 110 ms goes to all. To Simplex the collector is then a link with
that much more delay.

- **A collector that tells only some.** Those will never send their votes to the rest, so a node that goes round the
  collector also asks everybody for the certificate.
- **A run of such collectors.** Once a certificate has come by another way, the next f views go to all. Ten liars can thus
  bring back the old cost in messages, but they cost a node one wait in eleven views.
- **Who is absent.** The rule that skips paused leaders relied on hearing every vote. Now only nullified views, whose
  votes still go to all, count as roll calls. A node that missed one sends its next vote to all.
- **A rollback** of the last few votes is now known to fewer peers: to their collectors, and to all only if a certificate
  holds them. See [the fence](fence.md).

One wrong first rule: a node distrusted the next collectors only if its own timer had run out. With ten liars every vote is
needed, and the slowest honest node made its certificate from the others' votes just before that. So it went on trusting,
and everybody waited for it in every view.

## Work that was not needed

These are from trials at 15,000 a second with AVX-512, on a machine that was busy with builds, so they show directions.

| Step | Views a second | Ordering's cores | ms for a node and view |
|---|---|---|---|
| At the start | 6.5 | 4.4 | 22 |
| The collector, with the first two changes below | 7.9 | 4.1 | 17 |
| The third too, and two thirds of the nodes compiling sooner | 6.7 | 2.7 | 13 |

- **The leader proposes when the beat is complete.** It used to wait 25 to 80 ms for more certificates. Now it waits only
  while a disperser that cut on the last beat has not shown its next. In the simulator the median wait fell from 37 ms to 21.
  Voters still allow the whole time, since they may have a certificate that the leader lacks.
- **Small writes ride with the next sync.** The disk's thread is woken twice in a view, not up to nine times.
- **Voters check a block's certificates together,** when it is proposed. One that the leader leaves out is checked just
  before any timer could depend on it. A fixed 100 ms for that was too late for a suspect's timer, as a test showed.
- **Executors report less often** when their height has hardly changed. On an idle ledger that was 1,183 messages a second.

**The aim of 2 cores was missed under load.** We expected a twelfth of the messages to save far more than 29%. What is
left is flat: in the last profile the protocol's own logic was under a fifth, signatures a fifth, the disk and the quick
compiler a tenth each, and the rest TLS, Netty and the kernel. A node still wakes 100 times a second, with cold caches.
And each saving was partly spent: when the machine has time, [the beat](one-machine.md) halves and the views double.

Trying JVM options on different orderers within one run, compiling sooner saved 12 to 15%, and is now on. Profiling less in
the quick compiler's code saved 5% alone and nothing beside that. Compact headers with a small young generation, and less
inlining, saved nothing. The quick compiler alone doubled the cost.

Idle, with a transfer a second, a 10 s sample had ordering at 0.7 cores, storage at 0.6 and execution at 0.3. The
transfers took 37 to 124 ms.
