# When to give up on a leader

These timers have since been replaced by one deadline a view: see [lanes](lanes.md).

## The problem

Ten of 31 orderers may be faulty, so a third of all views can have a bad leader, and they can come in
a row. With a plain timer every one of them costs a timeout, in every lap. A timer short enough to hide
that would fail whenever the machines are busy. Giving up is always safe, so this is only about the wait.

All figures were measured in the simulator: 31 orderers, 40 certificates a second, links of 0.5 to
2 ms, syncs of 1 to 4 ms, one seed. A wait runs from a certificate's leaving its disperser to a follower's
holding its final block. The ten faulty nodes are the current leader and the next nine. "At first" is the
longest wait in the four seconds after the fault. p99 is over a later twenty.

## The rules

| Rule | Why |
|---|---|
| The timer starts when a block is **due**, which voters work out as the leader does | An idle view lasts a second, and must not hide a dead leader from a transfer |
| Halfway through, the waiting certificates are **forwarded** | A disperser may have told only us |
| A leader whose link is down is skipped at once, and so is one that has been **absent** from a whole view for half a timeout | The clock is the leader's own absence, so ten paused together cost one wait |
| A leader that timed out, dawdled, censored or lied is a **suspect**, and gets the short timer | It still gets a turn, so a false suspicion costs almost nothing |
| A first offence is cleared by one timely turn, later ones by 4, 16 and 64 | Otherwise a liar dawdles every other turn |
| Suspects and absentees together are at most f; a view cut short is no evidence | Suspicion must not feed itself |
| After a failed view, the next f leaders get the short timer until a block is notarized | Leaders that vote but never propose look present |
| Timers back off only when more than f leaders fail within a lap | Fewer than that may all be liars |

The full timer is eight times the median round of votes, between 400 ms and 4 s. The short one is 40 ms
plus three times the median. Each back-off adds a half, and each finalization takes one away.

## Results

| Fault | At first | p99 later | p99 without the rule for it |
|---|---|---|---|
| None | 99 ms | 98 ms | |
| Leader killed | 98 | 98 | |
| Ten killed | 102 | 101 | 859 (absence) |
| Ten paused | 667 | 101 | 781 (absence) |
| Ten vote but never propose | 982 | 486 | 966 (suspects) |
| Ten propose 350 ms late | 716 | 219 | 710 (suspects) |
| Ten propose 80 ms late | 338 | 254 | |
| Ten propose only empty blocks | 116 | 114 | |
| Ten equivocate | 243 | 158 | |
| None, links of 8 to 32 ms | 207 | 208 | |
| Ten paused, the same links | 1,027 | 294 | |

In the simulator a killed node's link drops at once. A machine that loses power looks like a paused one.

## What failed

**Backing off after two failures in a row.** That is the usual rule, and it reads a run of liars as a
slow network. Ten that voted but never proposed stalled the chain for 17,183 ms. Now a run shortens the
timer, and the same attack costs 982 ms. The price: a liar inside a run is cut short, so it is not yet a
suspect, and the p99 of the following seconds rose from 222 to 486 ms.

**Leaving lost messages to the timeout.** With ten down every vote is needed. On links that lost 2% of
messages the chain grew by 18 blocks in 27 s: views failed, timers backed off to their cap, and nine honest
leaders became suspects. Three changes brought that to 40 blocks: repeating a vote once inside the view,
the new back-off, and counting absentees against the suspects' places.

**A retry delay that followed the median.** Repairs lengthen the rounds that are measured, which
lengthened the delay before the next repair. Capping it at 150 ms brought the same run to 76 blocks.

**A guess that made no difference.** No certificate waits out more than one pacing interval, so that a
censor cannot restart the interval. Against censors that propose empty blocks, p99 was 113 ms without that
rule and 114 with it, because an empty block starts no interval anyway. It is kept for a censor that
includes one token certificate, which was not measured.

## Changes since votes go to a collector

A round of votes now has [one more hop](vote-collection.md), so the full timer is six times the median and the short one
40 ms plus twice the median. Absence is judged only by nullified views, and lasts a short timer before it counts.

With certificates arriving on a 200 ms beat, ten equivocators in a row cost 1,842 ms, far more than the table above shows.
Each got its block notarized but not finalized, and the next was not due until the next beat. So once two blocks in a row
have missed their finalization, the next is due at once. And a leader caught equivocating is skipped for 2,048 views; whoever
catches it shows both votes to all, since a turn is skipped only if a quorum skips it.

| Ten leaders in a row, on that beat | At first, links of 0.5 to 2 ms | Links of 8 to 32 ms |
|---|---|---|
| Killed | 85 ms | 1,132 ms |
| Paused | 577 | 1,698 |
| `silent` | 578 | 1,463 |
| `censor` | 261 | 1,044 |
| `uncertified` | 150 | 965 |
| `equivocate` | 259 | 880 |
| `slow-leader` | 889 | 1,172 |
| Vote but never propose | 1,440 | **2,658** |

The last is over the 2 s that is aimed at, and is not among the liars that `bench` has.

**Restarted orderers** were worse leaders than dead ones: on a busy machine, ordering took 400 to 660 ms for the 20 s after ten
came back, against 50 to 100 while they were down. So peers skip the turns of a node that started while the chain was growing,
for 20 s, unless more than f are away.

On 104 real processes at 15,000 transfers a second, in single short trials on a machine that was busy with builds:

| Fault, in ordering alone | Seen |
|---|---|
| The leader killed, twice, at 40,000 a second | no gap over 350 ms; the worst second's p99 was 348 ms |
| Ten paused, in two trials | worst second's p99 1,957 ms and 824 ms |
| Ten `silent`, `censor`, `uncertified`, `equivocate` | 937, 735, 597, 639 ms |
| Ten `slow-leader` for 15 s | 1,163 ms |
| Ten killed for 4 s | 576 ms, in the first nine seconds of their return |
| Eleven paused for 30 s | saving 0.1 s after they resume, and the backlog gone in 13 s |
| Eleven killed for 30 s, in two trials | saving **3.0 s and 3.1 s** after the command to start them: just over the target |

Even in a small network that last wait was 1.6 s, so about half of it is starting a JVM. The rest was not traced.

**Unexplained:** two trials had a stall with a p99 of 4 s, about 44 s in. One was during `slow-leader`, and one 9 s after ten
killed orderers had come back. Reads and the clients' own sending were slow as well, and heavy tests were running beside both, so
we suspect the machine. A third trial, with the same load and no fault, had nothing there.

**A rule that was built and dropped:** cast the last vote that a nullification needs without waiting for one's own timer, so
that a returning quorum resumes sooner. Its test passed without it. The stalled view's leader is nearly always either
disconnected or has nullified the view itself, and both already end the wait.

## What remains

A liar can still take the short timer on each of its turns, or a little more without being suspected:
about 60 to 90 ms here. Removing that needs agreement on who may lead, and the protocol has none.
