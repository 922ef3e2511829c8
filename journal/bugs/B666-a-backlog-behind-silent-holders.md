# B666: after a stall, a flood's backlog takes longer to run than the bound allows

Found by the developer who fixed [B665](B665-a-caught-holder-is-not-replaced.md), by changing one move of a tester's searched attack, in the simulator. It is fixed.

## How it showed

```sh
./granary sim --load 15000 --links 40:500 --sites 3 --loss 0.1 --duration 6 --drain 8 --weight 8 --seed 41410 --faults scripts/faults/searched-flood-and-pause.csv
```

An honest member waits 4.41 s, and [the bound](../../docs/bounded-wait.md) allows 4.22. No answer is wrong. Fourteen members encode badly, twenty dispersers flood, four executors are paused and ten slow leaders come in a row.
The twenty are paused just as the backlog becomes final.

## Cause

| Time, s | |
|---:|---|
| 0.10 | The transfer is due. Floods take the spare, so its client pays the deadline and moves to its own lane |
| 0.77 to 1.24 | Three honest leaders propose 29, 25 and 14 kB. Each block reaches a voter after 127 to 162 ms. The liars keep back their votes to notarize, and none of the three becomes final |
| 1.24 to 2.97 | The ten slow leaders take their turns. Their blocks add to the backlog, and none becomes final |
| 3.09 | Nine blocks become final at once. With the next they weigh about 60,000, and most of that is junk |
| 3.73 | The first of them has run. Its batches were not all prefetched, and their fetches waited out the silent holders |
| 4.48 | The tenth has run, and the receipt comes at 4.51 |

So 1.39 s pass between finality and execution, where the bound allows 3δ and 0.52 s. If no holder fails, it is still 1.06 s, and the wait is 4.15 s.
Back-pressure admits 32,768 and the liars' own windows, which is more than these executors can fetch and run in 0.52 s.

**Honest messages did not all keep to δ.** We timed each from its sending to its handling. Of 836 deliveries of honest proposals, 191 took over 50 ms, and the slowest 162 ms.
Of 88,154 answers with pieces, 19,483 took over 50 ms, and the slowest 284 ms. So the run does not refute the argument's steps for ordering. Without packet loss proposals took at most 70 ms, and B665's attack gave 3.24 s before its fix.
We count it as a bug all the same. These are the links on which the bound is measured, the liars' junk is what makes blocks large and links full, and execution overruns its allowance.

## Fix

Executors use the stall to fetch and check (`EarlyFetcher`), while no final block waits for a batch.

- Orderers announce a notarized block that is late in becoming final (`Notarized`), f + 1 of them to each executor. Its batches have a budget of their own, four blocks' weight, which adds 40 MiB to the heap.
- A batch that has waited 550 ms with too few forwarded pieces is fetched within its lane's budget. This covers the stalls in which nothing is notarized. Nobody has promised such a batch, so the fetch gives up, and its lane gets no other for 30 s.

Neither decides what runs. In the attack above, with seed 1, the six blocks that became final together after the ten leaders had all run 260 ms later, and the first five after 120 ms.

Notarized blocks that are abandoned keep their part of the budget for up to 30 s, unless their batches are ordered later. Liars who filled it that way would bring back the old wait. No kept attack does, and no search was made for one.

## What failed before

These were tried, each in one run with the seed above.

| Change | Attack | Longest wait, s | |
|---|---|---:|---|
| Executors fetch twice as many blocks at once | B665's, before its fix | 4.36, from 4.45 | Too little, for twice the memory |
| Each lane may have twice as much prefetched | The same | 3.35 | It proves nothing: the run diverged early, and the first of the late blocks became final before the stall |
| The fetcher's timeout is twice the median answer, and not three times | This one | 3.27 | It diverged in the same way. It would also put more copies on a full link |

No change to the timeout can leave more than 0.07 s to spare, since that is the margin when no holder fails. A cure has to shrink the work that is left when a stall ends.
Executors could fetch notarized blocks before they are final, or the liars' own windows could be smaller. The fix does the first.

## Tests

`FloodAndPauseTest` replays the run. It depends on three late blocks coming just before the ten leaders, so any change of timing may make it pass without curing anything.
[The echo](../echo.md) was such a change. The run now takes 3.80 s, and seeds 41411 to 41425 take 3.18 to 3.91 s, so the test lost its mark and kept its seed and limit.
Nothing was done about the cause, and nobody checked that the ten leaders still follow blocks that are not final. 
`LateFinalityTest` has the cause by itself, on 4/4/4 with narrow links: for two seconds blocks are notarized but not final, and nothing is forwarded. The longest wait is 2.98 s. With the announcements dropped it is 3.80 s,
which is over the bound, and the test demands that too.

## Attempts to break it

Only [the kept attacks](../the-tail.md). Nothing was run on real processes.
