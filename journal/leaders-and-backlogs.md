# Dead leaders, backlogs and the spare

## Where an attack's time goes

We had taken the certificate's room for the largest cause of late transfers. A trace of every leader's pool, in ten simulated attacks, showed otherwise: **honest batches seldom waited at the orderers.**
Clients kept their backlog for 1.5 to 2.6 s after all dispersers had failed. Executors stood still for about a second on withheld pieces. Each faulty turn cost 177 ms. Room came last, at 0.2 to 0.4 s.
Room is the limit only [while views are slow](#what-is-left).

## The changes

| Change | Why |
|---|---|
| Shared lanes earn places, at three times a member's rate | It replaces the pass that gave them half of each block, which places could use up |
| After a dear batch, the placed batches that share its signatures follow at once | Eleven thin batches had taken 283 signatures, and those that shared them found no room |
| After a large block, a leader with old placed batches does not wait for the tick | A view takes 70 to 85 ms |
| A failed view no longer shrinks the next block. Where blocks travel in pieces, neither does a late one | The backlog is largest just then |
| A lane floods only if it has over twice the median member's backlog | When every lane had nine batches waiting, all counted as floods, and blocks shrank to a third |
| A leader is cautious about execution only after a failed view in which batches were proposed | While five executors lagged, each dead leader cost an empty block too |
| A leader that has asked for its start and has not voted since is skipped at once | It has its links back long before it may sign |
| Votes are collected around a leader that is down | By count, such a view took about 3,700 messages, and now takes about 1,200 |
| Traffic beyond the reservations may always add an eighth of what other lanes have within theirs | At 40,000 a second the pipeline alone outweighs the window for excess, so the busiest member had no spare |

The last four have scenario tests, but were not measured by themselves under load.

| Option | Verdict |
|---|---|
| A certificate of twice the size | Tried in the run of the last section. The longest wait rose from 3.5 s to 7.7 |
| Serve frugal lanes' places first | Rejected on paper. A liar can spend at its full rate and keep its savings |
| Honest leaders pace released hoards | Rejected on paper. A lying leader fills the window anyway, so only the scripted liars would get weaker |
| Count only excess against the window for excess | Rejected on paper. On a machine with little to spare, a flood would then add over a second |
| The eighth by what five executors have said for a second | Built first. Lying executors could then fail an honest proposal, which `BackPressureTest` showed |

## The kept attacks

These are single runs of `scripts/attacks`. One takes 2.5 minutes of a core, so the whole suite, three seeds and the run of ten minutes were not played. *Before* is `429a09eb1`.
*Ordering alone* has neither the new rule of floods nor [the wait for late blocks](late-blocks.md), and late blocks still shrank a lap. *All* is `42a440968` with the clients of `5116fc60f`, so it also has other changes to clients and executors.

| Liars keep their seats, seed 5, 6 s: longest, ms; late in a million | Before | Ordering alone | All |
|---|---|---|---|
| `searched-bare-quorum-and-flood` | 5,107; 311,424 | 4,752; 309,089 | 2,961; 227,611 |
| `searched-member-hoards` | 3,796; 146,239 | | 2,839; 83,238 |
| `searched-void-and-hoard` | 3,223; 213,547 | | 3,339; 335,377 |
| `withhold-and-dawdle` | 2,599; 80,199 | | **3,668**; 171,386 |
| `stretched-deadline` | 2,786; 51,776 | 1,484; 0 | |

| The files unchanged, seed 1, 7 s | Before | All |
|---|---|---|
| `ten-leaders-in-a-row` | 2,040; 1,065 | 2,044; 608 |
| `searched-void-and-hoard` | 4,487; 317,484 | 4,453; 311,060 |
| `searched-flood-and-pause` | 3,195; 135,467 | **4,197**; 238,729 |
| `searched-hoard-and-stall` | 3,906; 144,141 | **5,299**; 217,024 |

**No target is met, and three attacks got worse by a second or more.** Those runs were not traced. In the last two, a fifth to a half fewer batches went in own lanes, so clients may now leave a lying disperser later. Whether the changes to ordering have a part in that is not known.

A search of only eleven attacks, from seed 6301, reached a worst p99 of 4.5 s, where the target is 3 s. A longer one would find worse. Its worst uses the new lie of [late blocks](late-blocks.md):

```
at_ms,action,target,duration_ms
0,lie:flood/scatter@142,disperser:0-14,13000
0,lie:flood/scatter@142,disperser:55-59,13000
0,lie:flood/phantoms@150,member:31-44,13000
541,lie:stall/part@56,view:80-89,12459
732,pause,execution:0,12268
732,pause,execution:10-12,12268
1493,lie:flood@139,disperser:0-14,11507
1493,lie:flood@139,disperser:55-59,11507
3069,lie:flood@96,member:31-44,2155
6622,lie:flood@96,member:31-44,2155
10175,lie:flood@96,member:31-44,2155
```

## What is left

On separate machines, stalling leaders, a flood and slow honest orderers left three blocks a second, each with 20 to 25 batches, while 1,100 waited. Transfers waited up to 16 s.
`slow-honest-orderers.csv` with a delay of 170 ms shows the same in the simulator. The rules of floods and of late blocks above took its median from 2.3 s to 1.9, and its late transfers from 691,920 in a million to 386,853.

- A ragged batch takes 500 to 1,000 bytes of the certificate. If holders signed a list of 27 batches that the next leader chooses, it would take 230, and at most 400 whatever junk there is. Prices and lone signatures could then go.
- Ten liars and one slow honest orderer stretch the deadline, and the liars then use all of it.
- An epoch's first three laps of leaders are still public, so `--keep-seats` does not stand for liars who choose their seats for those.
- An orderer's tick was not made cheaper on real processes.
