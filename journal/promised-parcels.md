# Promised parcels: a late ledger makes no copies

## The problem

A client with no receipt after 700 ms dispersed the parcel itself, and moved to its own lane. So any stall or overload sent nearly all transfers into 45 own lanes, whose batches made the ledger later still.
[Reports of ordered parcels](late-ledger.md) helped only when execution alone was late. [Patient clients](patient-clients.md) helped only on the nodes' own machine, and let a silent disperser cost 2.1 s. Both are gone.

## The options

| Evidence that a copy would gain nothing | Verdict |
|---|---|
| The batch's header, the parcel's place in it, and 40 holders' word | Rejected on paper. Twenty of the 40 may keep their acknowledgements from the orderers, the batch may be void, and the disperser can starve its own lane. The client would still need the next row |
| **Seals that are dated well after the parcel was sent** | Built. Alone it cannot tell an idle ledger from a stalled one in time, and it makes a silent disperser cost the whole deadline |
| One probe in the own lane, and copies only if that overtakes | Rejected on paper. A failed disperser then costs two passes through the ledger, and a ledger that stays late gets 45 probes a deadline |
| **The disperser's promise, which the seals then test** | Built. Silence is noticed in 300 ms, and an honest disperser says when its lane is passed over |

## What was built

- A disperser answers each parcel within a tick: promised, best effort, or refused. It keeps a promised parcel until that is ordered, where it used to drop it after 700 ms.
- Silence, a refusal or a broken link moves the member to the next shared disperser. That one takes it as a guest, within its reservation.
- A promised parcel is copied once the *reach* (`OrderingProgress`) has passed it, and five executors have been asked for it. The reach trails the seals by 500 ms of ledger time.
- A disperser withdraws its promises when members' own lanes are ordered and its own is not, or when most of its members exceed their reservations.
- Leaders give the shared lanes up to half a block before members' batches that have no place, oldest first.
- Dispersers advise one lane for each 4,000 transfers a second, and a lane with a backlog cuts in every second or fourth tick.

## Results

These are single simulated runs at 31/60/13: `sim --load 15000 --links 40:500 --sites 3 --loss 0.1 --weight 16 --seed 101`, for 5 s, or 8 s with a stall. "Before" is `ce8b353f`.
"After" has the round's changes to ordering and storage too, so it is not this design's gain alone. Each cell has the slowest 1% and the longest wait in ms, and the share in own lanes.

| Fault | Before | After |
|---|---|---|
| None | 335; 409; 0% | 413; 499; 0% |
| Three dispersers are killed | 501; 624; 28% | 430; 547; 0% |
| Two are paused | 1,060; 1,176; 19% | 704; 1,139; 0.4% |
| All nine drop every parcel, and now promise it | 1,297; 1,363; 79% | 1,220; 1,295; 79% |
| Ordering stands for 1.5 s | 1,916; 2,094; 35% | 1,981; 2,089; 0% |
| Execution stands for 3 s | 3,350; 3,526; 60% | 3,410; 3,623; 0% |
| `ten-leaders-in-a-row` | 2,311; 2,406; 87% | 1,949; 2,032; 34% |
| Withholding dispersers, slow leaders and stale executors | 2,369; 2,436; 90% | 1,692; 2,031; 77% |

The calm median rose from 256 to 295 ms. It was still 256 with promises and fewer lanes alone, so the rise came later, and we did not find with which change.

What each part gave by itself:

| Part | Run | Without | With |
|---|---|---|---|
| Promises and the second disperser (`244c1b8f0`) | Ordering stands for 1.5 s: batches; longest wait | 1,042; 2,094 ms | 735; 1,866 ms |
| Fewer lanes, at 5,500 for each (`0479bd954`) | Calm: batches; simulated cores | 465; 16.4 | 209; 15.6 |
| Shared lanes oldest first, with a slower reach (`29b78f4fa`) | `--cores 14`, no fault: median; own lanes; bytes dispersed | 6.2 s; all; 1.92 times | 4.8 s; 0%; 1.14 times |

On real processes at full size, with six lying members, one run of `c9dedf95e` had 306,243 late in a million and 94% in own lanes. One of `770781767` had 47,604 and 0%. Other changes came between them, and the machine was disturbed in both.
In the drill's restarts 45% still went in own lanes, in a run whose executors were short of processors.

## What went wrong on the way

1. **Patience alone made `searched-flood-and-pause` worse:** a longest wait of 5.0 s against 3.2, and 783,000 late in a million against 185,000. Lying members' own lanes starved the shared ones, and clients waited. Withdrawn promises brought it to 3.8 s.
2. **Withdrawing then brought the collapse back.** With `--cores 14` and no fault, a few members left, their batches took the room in the certificates, and every disperser withdrew. Members copied seconds of backlog, so 1.9 times the bytes were dispersed, where the old client had 1.08.
   Real processes showed the same. The cause was in the leaders: shared lanes had only the room that own lanes left, and the lane that had had least went first, so the heaviest waited 14 s. The commit "Keep members on the shortcut while the ledger is overloaded" gave them half a block by usage, and was no better (2.2 times). Oldest first, with a slower reach, cured it.
3. **Guests multiplied a flood.** Three lying members that sent junk to all nine dispersers had 3.2 times the honest bytes dispersed. A guest is now taken only where it has cause to come.
4. **One executor could fake a lag,** and so buy a lying disperser 2 s more. A lag counts only once it has been seen while five executors were watching.
5. **Stalling leaders looked like an idle ledger,** since both give an empty block and then silence. An idle ledger makes only one empty block after its last work, or makes them on time.
6. **A burst after a stall looked like members exceeding their reservations.** That now takes three ticks in a row.
7. **A step from no load put everything in one lane for a second,** because the other dispersers still advised one. Clients keep the highest advice for 2.8 s.
8. **The bolder rule lost.** Up to `b4cf7dc54` and a little after, any confirmed lag over 200 ms slowed the reach for 5 s, and a backlog could drain for as long as it liked. Liars then kept the shared lanes' batches dear, and honest members waited 5.7 to 7.6 s in `BurstBeforeTenLeadersTest`, where the limit is 4.22.
   Since `50d10c915` a backlog has three blocks, unless the ledger is strained. The shared lanes' priority had also let one dear batch fill the certificate ahead of members' places.
9. **Light members waited over 2 s under twice the highest rate.** They were promised parcels in lanes that heavy members had just swamped or left. A swamped lane now withdraws and refuses, and that closes the shortcut for as long as execution lags.
10. **Trials of the shortcut always went to the same disperser,** so a member whose own lane was dead could depend on one liar. `OrderingFailuresIT` found that on a busy machine. They now take turns.

## What it costs

A disperser that promises falsely costs more than one deadline while leaders are slow too, or executors lag. [The bound](../docs/bounded-wait.md#the-shortcut) has the terms. At a light load one disperser serves everybody, so its failure costs every member that wait once.

Stalling leaders still cause some copies, and the clients' own CPU was not lowered. No search for new attacks has been run against these rules.

## What waits in a swamped lane

`NoCliffTest.copiesDoNotWaitForALaneThatHasSlowedDown` failed at `6271d9017`, with a light member's p99 of 2,055 ms against 2,000. A swamped disperser went on dispersing for a deadline what it had told its clients to copy. It now drops that at once.

| Worst p99, ms | Seed 6 | Seed 7 | Seed 8 |
|---|---:|---:|---:|
| Before | 2,054 | 1,261 | 1,706 |
| Two members swamp a lane; a longer refusal; or light members copy whatever is not promised | the same | the same | the same |
| Without B2802's fix | 1,753 | 1,142 | 1,949 |
| **The waiting parcels are dropped** | 1,546 | 1,502 | 1,634 |

The gain is no larger than the difference between seeds, so the test may still be near its limit.

Withdrawn promises and swamped lanes were replaced by [reservations on the shortcut](reserved-shortcuts.md).
