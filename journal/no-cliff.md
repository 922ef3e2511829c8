# Overload without a cliff

Figures are from single runs at 31/60/13. "Simulated" means `sim --load N --cores 32`, whose model carries 50,000 transfers a second, with a signature each, on 29.8 of the cores.
"Real" means `bench --size full --keyed` on a quiet machine of 32 cores with only AVX2.

## The problem

At 40,000 a second, 9fc37213 saved 17,700 to 35,000 (given). One late parcel sent its member to its own lane for 30 s, and own lanes cost more, so more parcels were late.

The simulator showed that this was only half right. **Own lanes that are on time are cheap:** at 32,000 a second they take 24.3 cores, and the shortcut 23.4. It was being *late* that was dear:

| Once receipts were late | Why |
|---|---|
| Executors fetched most batches, with 520 messages for each | Holders forwarded only 700 ms of a reservation, and an executor that was behind dropped what they sent |
| Receipts came from five executors | Honest executors are more than δ apart under load, which looked like hiding |
| The backlog was dispersed again every 10 s | A trial took all new parcels, and its first receipt handed over the older ones |
| Every holder resent an acknowledgement in every tick | The shortcut's stranded batches wait up to 30 s for the spare |
| 126,000 transfers queued at the executors | Each member's window was two seconds of its reservation |

The model has no cost for pricing batches, which took 10.8 ms a view with 45 lanes (given).

## Why a late ledger still moves members to their own lanes

[A later design](late-ledger.md) changed this. We wanted the client to stay with a disperser that is not at fault, and found no way to know that in time. These were rejected on paper:

| Evidence | Why it fails |
|---|---|
| Holders say that they have the batch | The client cannot see that its parcel is in it, or that it is not void. And the shortcut has no reservation, so a certified batch can wait for ever |
| Copy only once a later seal lacks the parcel | Ten slow leaders then hide a withholding disperser for 2 s, and the copy can meet a second such run. The bound would nearly double |
| Copy late parcels, but keep the shortcut for new ones | Under overload every parcel is late, so all work would be done twice |

So a late parcel must be copied, and while parcels are late the own lane is the only way to send each *once*. What changed is the return: after two quiet deadlines, unless the own lane did what the
shortcut had not while the ledger kept up. Only such a disperser is avoided for 30 s. A plain backoff from 2 s would have cost a censored member several deadlines in place of one.

## What each change gave

The first four rows were measured together, each by its own counter.

| Change | Before | After |
|---|---|---|
| Quick return. Simulated, 38,000 a second, executors paused for 1.5 s | p99 of 440 ms to the end of the run | 270 ms, 7.5 s after the pause, as soon as the backlog had gone |
| Patient watches, in the same run | 1,766 parcels asked of five | 31 |
| Forwarding by what was lately ordered, and keeping pieces while behind. Simulated, 100,000 offered | executors sent 17 MB/s, and storage took 7.3 cores | 9 MB/s and 6.1 |
| Narrow windows and probes too, in the same run | about 40,000 saved | about 48,000 |
| Pricing each set of acknowledgements once, and cheap batches only once | 20% of a starved orderer after the first step alone | 7%, real |
| Windows that follow the average, and one batch for each of a crowd. Simulated, 100,000 offered | light members' p99 of 1.9 to 2.9 s | 1.2 to 1.9 s, with 49,000 saved |
| The same, real, at over twice the highest rate, with faster executors too | 2,638 MB of pieces fetched for 2.5 million transfers | 104 MB for 1.7 million |
| No probes under congestion, and rare resending | probes were 2% of the work, and resent acknowledgements about half of all, real | 14% of acknowledgements are resent, simulated |
| One claim signature for 18 ms of a member's payments | one for each one or two transfers (given) | one for 22, real, at 30,000 to 40,000 offered |

With all of them, and 64,000 a second offered, the simulated machine saves 56,000, where 9fc37213 saved 38,000.

Real, at 25,000 offered, which saturated that machine at 267af6b4, `--dispersers 0` took 26.8 cores and the standard genesis 26.9. But the latter was in own lanes too.

## Wrong guesses

1. **Narrowing to the last deadline's results did not narrow.** Results come a few batches at a time, and each burst opened the window by its own size. It needed an average.
2. **Clients alone could not keep light members under 2 s.** They learn of the lag only after their windows are in the queue. Leaders must hold the rest back.
   Doing so for every member broke two tests of the own window, so it applies only from 32 lanes on.
3. **A probe of one parcel every 10 s seemed free.** Under overload each was stranded, and kept all 60 holders resending.
4. **Narrowing on a backlog alone** would let liars who keep waits over 1.1 s hold a member below its reservation. Now only execution's lag can do that.

## The bound

The longest wait is unchanged in the argument, since each late parcel is copied as before. Two rules act only outside its assumptions: a seal that lags by over D, and a queue beyond the shared window.
A member may now pay D more often, since liars who also make the ledger late escape blame. The kept attacks gave these worst p99s in ms, with
`sim --load 15000 --links 40:500 --sites 3 --loss 0.1 --duration 8 --weight 8 --seed 101`:

| Attack | Before | After |
|---|---:|---:|
| `bare-quorum-and-burst` | 1,596 | 1,671 |
| `flood-and-stall` | 3,120 | 2,886 |
| `forged-and-void` | 1,132 | 1,255 |
| `forged-void-and-stall` | 2,579 | 2,421 |
| `hidden-blocks` | 2,411 | 1,855 |
| `late-pieces` | 523 | 527 |
| `member-flood` | 1,306 | 1,337 |
| `one-machine-ten-in-a-row` | 2,710 | 2,879 |
| `padded-acknowledgements` | 1,465 | 1,380 |
| `searched-bare-quorum-and-flood` | 2,619 | 2,443 |
| `searched-flood-and-corrupt` | 3,286 | 3,093 |
| `searched-flood-and-pause` | 3,894 | 3,400 |
| `searched-hoard-and-hide` | 3,476 | 3,860 |
| `searched-hoard-and-stall` | 2,703 | 2,803 |
| `searched-member-hoards` | 2,618 | 2,928 |
| `searched-narrow-links` | 1,793 | 1,757 |
| `searched-one-machine` | 1,774 | 1,968 |
| `searched-void-and-hoard` | 2,664 | 2,869 |
| `stretched-deadline` | 2,131 | 2,857 |
| `ten-leaders-in-a-row` | 2,401 | 2,229 |
| `thin-hoard` | 861 | 888 |

B640 and B666 have other causes, and remain.

## What is left

- **Real overload begins with a dip.** From 15,000 a second, 70,000 were offered for 14 s. The ledger saved 8,000 to 19,000 for 8 s, and then mostly 25,000 to 31,000 until the backlog had gone. In the dip the
  benchmark signs 16,384 transfers ahead for each member on the same cores, its collector takes a fifth of its time, and one deadline's transfers run twice.
- **That machine's limit is the executors,** at 12 of the 27 busy cores, and a third of that is Ed25519. The clients take 3.5 cores, or 130 µs a transfer. Signing is 17% of that, and checking their own batches 13%.
- **Cold JVMs** are slow for a minute, whatever the protocol does.
- **The spare's window** of 16,384 carries 62,500 a second on one simulated machine of 44 cores, with a worst p99 of 304 ms. Over 40 ms round trips it does not: members move to their own lanes, and
  the worst p99 is 575 ms. We left it, since a wider one would let every flood lengthen everybody's wait.
- A disperser's 32 batches cap one lane at 47,000 a second, which is four times the busiest lane's part of the standard capacity.

## A crowd's share, after early proposals

With early proposals `NoCliffTest` gave light members a worst p99 of 2,002 ms. Forty-five lanes of 1,024 are 46,000, which is well over the shared window. A lane of a crowd now gets one batch, or an equal share of that window.
The same test then gave 1,789 ms in the overload's first two seconds and 1,030 to 1,380 after, with 53,400 saved. A fixed 512 gave the same, and does not follow the number of lanes.

## The targets, measured

These are single runs. The real ones were of 4/4/4 on a quiet machine with only AVX2, at `5e8acad7` or, for the overload, `7f23d3fd`. They saved and checked every transfer. The simulated ones were of 31/60/13, with `--cores 32 --weight 16`.
None of the three targets was measured on real processes at full size.

| Options | Result |
|---|---|
| `bench --keyed --capacity 142500 --warmup 20 --rate 190000 --duration 60` | 99,413 saved a second during the load, where the most that has been carried is 95,000. The first 5 s saved 61,000, and the others 90,000 to 110,000. Own lanes carried 99% |
| `sim --load 30000 --burst 2:60:100000 --duration 64 --drain 1 --popularity zipf` | 51,130 to 59,123 in each 5 s after the first, where the model's highest rate is 50,000. It needs a heap of over 8 GB |
| `bench --keyed --rate 40000 --warmup 20 --duration 12`; and `--dispersers 0` | 10.1 cores and a median of 189 ms; 11.5 and 311 |
| `sim --load 15000 --duration 6 --popularity zipf`; the same | 17.2 cores; 18.1. At 40,000 a second: 26.0; 26.2 |
| `sim --load 8000 --duration 420`, with two thirds of each layer killed for 360 s | The first save came 19 s after the nodes were started, 40,000 a second was first passed at 32 s, and over 50,000 were saved from 35 s |

- **The overloads do not test light members,** since members' backlogs were general. `NoCliffTest` does that in the simulator. On real processes the figure is still [2.7 s](ceilings.md#every-run).
- **The outage has no crawl.** The time counts from the processes' start, which is before the quorum's return: the model charges each of the 70 nodes 6 s of a core to start, which is 13 s of the machine.
  At 500 a second the first save also came after 20 s. Clients went on retrying, lapsed ids too, but callers did not pay again under new ids.
- **Members still stay in their own lanes while a backlog lasts.** That was left, since the overloaded ledger saves no less than its highest rate that way.
