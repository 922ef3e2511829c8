# Searching for the worst attack

## The problem

The lanes are meant to keep an honest member's worst p99 under 2 s, whatever a third of each layer does. Attacks that are
written by hand try one lie at a time, and mostly the lies that the protocol's author had in mind.

## The search

`sim --load ... --search SECONDS` ([how to run it](../docs/testing.md)) draws attacks and mutates the six worst so far. An attack
holds 20 storage nodes, 10 orderers, 4 executors and 14 members. Its orderers are the leaders of ten consecutive views. Each of its
moves has a lie with a variant and a percentage, or a crash, a pause, an isolation or a delay. It also has a share of the seats, and
a rhythm of on and off. A run of five seconds with `--weight 8` takes about 30 s of a core.

Such a run begins with every client on its shortcut, as after the client's 30 s of calm. A run of over 30 s also draws rhythms that
wait out the calm, but none was searched. A short run understates an attack whose backlog grows, so lengthen the worst ones.
A real network has another genesis, and so another order of leaders: there the same orderers do not lead in a row.

## What it found

The first search had 150 s on five threads. Of its 23 attacks, 15 made a member wait over 2 s, and the worst 6.2 s. We took those apart
with a trace of each view, and wrote further attacks from what it showed. Every figure here is simulated, from one run with seed 1 of
the protocol as it was before any of the changes below, at 15,000 a second with `--links 40:500 --sites 3 --loss 0.1 --weight 8
--drain 8`. The load lasted 5 s unless said. The changes were tried in a scratch copy. No attack was run on real processes.

Worst p99 in seconds. Each column with a change has change A too.

| In [`scripts/faults`](../scripts/faults) | As it was | 28 KB | 250 ms | 43 KB, 200 ms, and C |
|---|---:|---:|---:|---:|
| `forged-and-void.csv` | 3.4 | 1.3 | 1.2 | 1.3 |
| `forged-void-and-stall.csv` | 5.8 | 1.5 | 1.8 | 1.7 |
| `bare-quorum-and-burst.csv` | 5.8 | 1.9 | 3.2 | 2.4 |
| `flood-and-stall.csv` | 6.0 | 5.5 | 3.8 | 2.1 |
| `stretched-deadline.csv`, 15 s | 8.0, with A alone | | | 2.4 |
| `ten-leaders-in-a-row.csv` | 3.6 | | | 2.2 |
| The same ten, with `stall/timeout` | 3.0 | | | 2.9 |
| `late-pieces.csv` | 1.0 | | | |

On one machine, `flood-and-stall.csv` gave 2.3 s and the ten leaders 1.6 s.

**A. Voters refused honest blocks.** The builder's first pass drew on the spare, and its second then added reserved batches, beyond the
weight that voters allow a block which draws on the spare. Fourteen flooding members alone left six views without a vote. Once a block
has drawn on the spare, the spare's room must bound all of it. That took this attack from 2.3 s to 1.3 s, and those views to none.

**B. A full certificate misses the deadline.** It has 90 KB, and a leader's connections have carried only votes since its last turn. So it
needs three flights of slow start, and 105 to 150 ms of the deadline's 150. Each next leader proposes as much again, and ten or more
views fail in a row. With ten orderers dead or abstaining, the slowest honest voter decides. Forged acknowledgements add about 85 ms
before the leader proposes, since it checks them and builds again. The sizes in the table are what a leader fills, beyond its first batch.

**C. In a backlog, batches stop sharing signatures.** The builder takes each lane's oldest batch, and those are from different ticks. Each
then brings 40 signatures of its own, so 90 KB orders about 30 batches, and the backlog never clears. The change is to add, after each
batch, every waiting batch that now costs at most 400 bytes. It must still be made to charge those to their lanes' usage.

**D. Liars keep the deadline stretched.** When ten leaders let their turns run out, the eleventh slowest turn is the slowest honest one.
One slow honest view in a lap then stretches the deadline for all ten, to between 330 and 400 ms for as long as the attack lasts.

**E. Ten bad leaders in a row cost about 2 s by themselves.** Each silent one costs its deadline and a delay, 175 ms. No change above helps,
and a longer deadline makes it dearer. The bound has to name the length of the run.

**F. Holders that serve ever later are never doubted,** because the fetcher's patience follows its answers. Twenty of them gave 1.0 s and
sent members into their own lanes, where twenty silent ones gave 0.5 s. Patience could be a fixed number of delay bounds.

## Wrong guesses

- A smaller certificate looked like the whole cure in runs of 5 s. Over 15 s of `stretched-deadline.csv`, 43 KB gave 7.4 s, and 8.2 s with
  a deadline of 200 ms. With 14 KB, `flood-and-stall.csv` left transfers unsaved. Change C without a smaller certificate gave 5.0 s.
- Taking the median turn for the deadline made no difference while the backlog lasted: 7.4 s with 43 KB.

## The second search

Changes A to C went into [the protocol](lanes.md#what-went-wrong-on-the-way), with a block of about 40 kB and a deadline of 150 ms. F was cured later, by measuring
patience against the median holder. The attacks above then gave, at caa2c76 and on three sites:

| Attack | Worst p99, s |
|---|---:|
| `member-flood.csv`, `padded-acknowledgements.csv`, `thin-hoard.csv` | 1.1 to 1.3 |
| `forged-void-and-stall.csv` | 1.7 |
| `hidden-blocks.csv`, `stretched-deadline.csv`, `ten-leaders-in-a-row.csv`, `bare-quorum-and-burst.csv` | 2.0 to 2.7 |
| `flood-and-stall.csv` | 3.5 to 3.9 |

A second search ran about 650 attacks of 6 s, in ten minutes on 48 cores. These are its worst, as found and as run again after the fetcher's patience was changed.
[The third search](#the-third-search) came after that.

| In [`scripts/faults`](../scripts/faults) | Network | As found, s | Again, s |
|---|---|---:|---:|
| `searched-void-and-hoard.csv` | `--links 40:500 --sites 3 --loss 0.1` | 6.3 | 2.7 |
| `searched-hoard-and-stall.csv` | the same | 5.3 | 4.0 |
| `searched-bare-quorum-and-flood.csv` | the same | 4.5 | 3.5 |
| `searched-narrow-links.csv` | `--links 40:200` | half unsaved at the end | 9.9 |
| `searched-one-machine.csv` | `--cores 32 --signing shared` | 14.1 | 10.3 |

## Why those attacks hurt

We traced each view, each stage's time, and the bytes and messages of each kind, second by second. There were four causes.

1. **On one machine the liars used up the processors.** Twenty holders that sign every piece singly sent the orderers 200,000 to 290,000 acknowledgements a second, and ordering
   and storage together took 29 of the 32 cores. Without that one move the same attack gives 2.4 s, not 11.0. No protocol can stop a liar from spinning on a processor that it shares.
2. **On narrow links, junk stood in front of the pieces that were needed.** Holders forwarded six full batches of every lane, ordered or not, which for 23 lying lanes is over 3 s of
   an executor's link. The fetcher then took the silence for withholding, and asked everybody. [Both are mended](remaining-waits.md#what-was-changed), and 7.3 s became 3.3 to 5.5.
   What is left is that 200 Mbit/s carries about 45,000 transfers a second, while genesis lets members order 70,000.
3. **Ten bad leaders in a row cost 1.75 s, and the shortcut's deadline 0.7 s more,** before any lane lies. That is the bound's own arithmetic.
4. **The backlog then needs full blocks, and those stretch the deadline.** With ten orderers abstaining, the unluckiest honest voter decides. A block of 39 kB took 90 to 220 ms on
   real machines, where a small one took 30 to 110. The deadline followed, to 220 to 260 ms, and the liars' next turns cost that much more.

## The third search

It ran on the protocol of 5c2cb05: 614 attacks of 6 s, in eleven minutes on 48 cores. Three in four exceeded 2 s, since the search breeds from its worst.

| Network | Attacks | Worst p99, s | The worst attack |
|---|---:|---:|---|
| `--links 40:500 --sites 3 --loss 0.1`, four seeds | 403 | 4.6, 4.9, 6.3, 7.2 | `searched-member-hoards.csv`, with `--seed 37` |
| `--links 40:200` | 107 | 7.5 | full batches from 11 members, bare quorums and slow leaders |
| `--cores 32 --signing shared` | 104 | over 10; some unsaved at the end | all 15 that left transfers unsaved have holders that sign without storing |

In the new worst, fourteen members release their whole reservations at once. That is 39,200 units, more than back-pressure lets wait for execution, so blocks are empty
until the executors have fetched and run it. Ten slow leaders come straight after. Small changes move its figure between 3.1 and 7.2 s, so much of it is timing.

The older files name their orderers by number, and genesis has changed since, so those no longer lead in a row. They now give 2.1 to 2.4 s on three sites, which is no gain.

## The fourth search

It was made by a developer who had written none of the fixes of B240, B308, B351 and B430, after [B341](bugs/B341-a-burst-stretches-the-deadline.md) was fixed. Every run was simulated, at 15,000 a second with
`--links 40:500 --sites 3 --loss 0.1 --weight 8`, and with one honest member at nine tenths of its reservation. The figures are the longest wait of any honest transfer, in seconds. The bound allows 4.22.

One kept file exceeded it: `flood-and-stall.csv` gave 4.38 with seed 101. That is [B470](bugs/B470-full-blocks-never-final.md). With its fix, and seed 101, the files gave these. Each had 6 s of load unless it says otherwise.

| In [`scripts/faults`](../scripts/faults) | Longest wait |
|---|---:|
| `searched-member-hoards.csv`†, `searched-hoard-and-stall.csv`†, `searched-bare-quorum-and-flood.csv`†, `searched-void-and-hoard.csv`† | 3.2; 2.9; 2.9; 2.8 |
| `flood-and-stall.csv`, `one-machine-ten-in-a-row.csv`†, `forged-void-and-stall.csv`, `stretched-deadline.csv`, `ten-leaders-in-a-row.csv` | 2.8; 2.7; 2.6; 2.5; 2.3 |
| `hidden-blocks.csv`, `searched-narrow-links.csv`, `bare-quorum-and-burst.csv`, `searched-one-machine.csv` | 1.9; 1.9; 1.8; 1.7 |
| `padded-acknowledgements.csv`, `member-flood.csv`, `thin-hoard.csv`, `forged-and-void.csv`, `late-pieces.csv` | 1.5; 1.1; 1.1; 1.1; 0.6 |
| `withhold-and-dawdle.csv`, `flood-and-censor.csv`, `hoard-and-stall.csv`, `throttled-dispersers.csv`, `leader.csv`, with 14 s of load† | 2.0; 2.0; 1.5; 0.6; 0.5 |
| `lie.csv`, `pause.csv`, `crash.csv`, with 24 s of load† | 1.5; 1.4; 0.9 |
| `delay-ramp.csv`, with 80 s of load and only the second rule of B470's fix† | 1.2 |
| The two wipes of `wiped-executors.csv`, moved to 35 and 55 s, with 75 s of load† | 0.9 |

† Before the fix of [B340](bugs/B340-a-lone-dear-batch.md). `wiped-executors.csv` itself did not fit in 7 GB. The three files that take away a quorum were not run.

The search itself was small: 76 attacks of 6 s, on a busy machine. It ranked them by the longest wait. None exceeded the bound, left a transfer unsaved or broke an invariant.

| Seeds | Code | First parents | Attacks | Longest wait |
|---|---|---|---:|---:|
| 7001, 7002 | Before B470's fix | Drawn at random | 38 | 3.2 |
| 8001 | With it | Six of the worst kept attacks | 13 | 3.3 |
| 9001 | With B340's too | The same | 25 | 4.02 |

**The margin is thin, and [the fifth search](#the-fifth-search) crossed it.** The 4.02 was a mutant of `flood-and-stall.csv`, which gave 2.5 to 3.3 with four other seeds.
The steadiest attack is kept as `searched-hoard-and-hide.csv`: 3.99 with seed 9001, and 3.5 to 3.7 with seeds 1 to 4. Released hoards close the spare, so clients pay their deadline and move to their own lanes.
The first two full blocks of that backlog are late, ten slow leaders follow, and with four executors dead the first of those blocks runs 0.6 s after it is final. Seven variants written by hand gave 3.6 to 3.9.

## The fifth search

A tester ran 101 attacks from seed 41207 on 027eb703, on the same links. The worst gave 4.01 s with that seed, and 3.25 to 4.14 s with eleven of twelve others. **With seed 41410 it gave 4.45 s, which is over the bound.**

| In [`scripts/faults`](../scripts/faults), with seed 41410 | As found | With B665's fix | |
|---|---:|---:|---|
| `searched-flood-and-corrupt.csv` | 4.45 | 4.12 | [B665](bugs/B665-a-caught-holder-is-not-replaced.md): executors waited for holders that they had already caught |
| `searched-flood-and-pause.csv`, made from it by hand | | **4.41** | [B666](bugs/B666-a-backlog-behind-silent-holders.md), which is open: the holders fall silent instead |

## On real processes

Each attack ran for 16 s on three sites, on a fresh network. Its ten orderers were chosen two seconds before it began, as the leaders of ten consecutive views.
Its members were moved to one load machine, whose 15 members are all left out of the waits. Delays of nodes were not played. [The figures](figures-under-faults.md#the-searched-attacks)
are up to three times the simulator's. The worst-served member was almost always the one that uses nine tenths of its reservation: a stall of over two seconds empties its bucket,
and it then gains on its backlog by only 150 transfers a second. In two earlier runs the orderers did not lead in a row, by a mistake of ours. Two attacks then gave 9.5 and 4.9 s, and
4.0 and 4.0 s with `--dispersers 0`; [the third broke the assumptions](replaced-tests.md#the-searched-attacks-on-real-processes). The first of those runs found [a bug](bugs/separate-machines.md#a-members-large-batch-waited-behind-its-own-later-ones).
