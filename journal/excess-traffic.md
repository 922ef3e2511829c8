# How much a flood may queue

## The problem

Six lying members, three flooding and three hoarding, made 402,000 transfers in a million late at 15,000 a second, with all nodes on 32 cores with AVX2.
They broke no rule. Leaders gave them the spare until execution's queue weighed 28,672. That is 0.4 s of work at the charter's 70,000 a second, but over a second on a machine that runs 25,000.
Every honest transfer waited behind that queue. The dispersers' lanes draw on the same spare, so honest members then missed their deadline, and moved to 45 lanes of their own.

A profile of the simulator under that attack was flat: no rule of an orderer or a holder took over 6%. So the cure had to be less junk, and not cheaper junk.

## The rule

It is only a leader's choice, so voters, the chain's rules and older releases are unaffected. A batch that draws on the spare is one of two kinds.

- **The shortcut of reserved traffic.** A disperser's lane may have in the queue what its members reserve for a second, within the old window.
- **Excess.** Anything more is added only while the whole queue is under 4,096 plus what execution has lately run in 3δ (`ExecutionRate`).

So excess holds others up for about as long on any hardware. Its rate settles where the pipeline's delay allows, and grows only as execution shows that it follows.

## Options

These are single simulated runs of the six liars from the first second on, with `sim --size full --load 15000 --cores 32 --duration 15 --weight 8 --popularity zipf`. None had a late transfer.

| Window for excess | Median, ms | Longest, ms | Honest transfers in own lanes | Timeouts, over all orderers |
|---|---:|---:|---:|---:|
| 28,672, as it was | 757 | 1,960 | 87% | 357 |
| 4,096 and 300 ms of execution | 487 | 1,076 | 22% | 113 |
| **4,096 and 150 ms** | **357** | **715** | none | none |
| No excess at all | 219 | 476 | none | none |

The last row would deny honest members the spare. At 40,000 a second in own lanes over 40 ms links, where the busiest member needs it, the first three rows gave the same run: a median of 373 ms, and at most 488.

Two options were rejected on paper. Narrowing the window only while the machine is crowded misses the flood's first second, which was the worst. Giving every lane a second of its reservation in the queue would
still let six liars run about 28,000 a second.

## The kept attacks

Each ran once, with `--load 15000 --links 40:500 --sites 3 --loss 0.1 --weight 8 --duration 8 --drain 8 --seed 7`, and its faults moved to begin within the first second.

| Attack | Longest before, ms | After | Late in a million before | After |
|---|---:|---:|---:|---:|
| `member-flood` | 1,060 | 745 | 0 | 0 |
| `flood-and-stall` | 3,056 | 2,778 | 145,340 | 135,197 |
| `searched-flood-and-pause` | 3,061 | 3,220 | 121,479 | 82,984 |
| `searched-member-hoards` | 2,572 | 2,558 | 65,878 | 80,306 |
| `flood-and-censor` | 1,336 | the same run | 0 | 0 |
| `hoard-and-stall` | 2,105 | the same run | 2,632 | 2,632 |

Attacks with stalling leaders hardly change, since their time goes in ordering. Lying dispersers keep their members' share of the queue, and nine of them still fill the old window. A lying leader may fill it too.

## On real processes

Three pairs of runs on 32 cores with AVX2 compared `d21de96e` with a commit that had this rule, bulk fetching and the quicker starts. **No fewer transfers were late:** 491,321, 319,633 and 298,700 in a million before, and 513,593, 313,630 and 276,381 after.
In the two pairs that the host did not disturb, the longest wait fell from 11.3 and 9.0 s to 7.6 and 7.0 s. That machine was overloaded by the honest load alone, so the simulator's gain was not confirmed.
