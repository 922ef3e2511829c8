# Replacing a third of each layer under load

## The problem

At 31/60/13 and 15,000 transfers a second, on one machine of 32 cores, one run had [waits of over 40 s](figures-of-0.3.0.md#replacing-a-third-of-each-layer). The target is 2 s.
The boundary was a suspect, with new TLS handshakes. That guess was wrong: links stay up, and the backlog forms long before the epoch begins.

## What was found, and changed

| Cause | How it is known | Change |
|---|---|---|
| 34 cold JVMs start together | On 4/4/4, a newcomer used about 5 s of processor in ordering, 8 s in storage and 25 s in execution. That makes over 300 s, on 9 idle cores | `amend` starts three at a time, and only one executor |
| All nodes see the amendment in one instant | With staggered starts alone, the ledger stalled before the first newcomer had started. Each node then loads about 140 classes, mostly lambdas, and checks over 200 signatures, on its main thread | It is submitted to one node every 60 ms, and fetched in turns |
| Reviewing a pending charter ten times a second | It was 12% of a holder's main thread in a profile | Only orderers ask whether it can be enacted, a crowded machine reviews twice a second, and each *ready* is checked once |
| One late piece makes a newcomer rebuild for 20 s, at twenty times the cost | By reading. In the last run, holders used 20 cores with no load. The counters were not read | A crowded machine waits five times as long. **This has not been measured** |

## Every run at full size

All had 200,000 accounts, but the first. "Waiting" was sampled every 5 s, and 15,000 is one second of load.

| Code | Machine | Most waiting | Notes |
|---|---|---:|---|
| Before | Shared, and the run got 6 cores | | It never left its warm-up |
| `87441605`, before | AVX2, 70 s of host wait | 186,712 | Median 6.5 s, slowest 52 s, no violation. The epoch began after the 70 s of load |
| Staggered starts, and *ready* checked once | AVX2, 109 s of host wait | 88,421 | 69,625 at 10 s. Cut off, with most newcomers unstarted |
| `87441605`, twice more | 2,518 and 1,241 s of host wait | 573,845; 612,356 | Cut off. These say little |
| Staggered starts, twice more | 802 and 1,824 s of host wait | 293,709; 454,356 | The same |
| Staggered starts | Shared and overloaded | 605,370 | Only for the profile, and stopped |
| `b9702c06`, with all but the last change | AVX-512, quiet | 24,885 | Below. The machine differs, so the second change's own gain is not known |

In the last run, 17,623 waited at 10 s, and 3,700 to 6,500 while the orderers and executors started. From 50 s on, with ever more new holders, 11,000 to 25,000 waited, and 2 cores were idle.
The load ended at 120 s, and the epoch began at 132 s. A time limit ended the run while it read the balances. **So the slowest wait is not known, and no boundary has been crossed under load at this size.**

## Not built

| Option | Why not |
|---|---|
| Idle priority for newcomers | Raising it again [needs a privilege](emulated-links.md#no-privilege) |
| An amendment in the class cache's training run | A node that uses the cache still makes 947 of its 967 lambda classes itself. The likely reason is the incubating vector module, with which the JVM archives no module graph |

At the boundary itself, a cold orderer used about 1.5 s more of processor on 4/4/4, and a holder under 1 s. Thirty of them may well pass the target.

## The other two demonstrations

`scripts/measure-epochs` ran on a busy machine, on 4/4/4 at 300 a second unless the row says otherwise.

| Run | Result |
|---|---|
| `recover` | A transfer was saved 28 s after the wipe, and the slowest took 29.2 s. No violation. The observer's receipt and audit passed |
| `recover`, 31/60/13 at 1,000 a second | 33 s, and the slowest took 36.6 s. The same checks passed |
| `renew`, first | The script made nodes lie without telling the benchmark, which rightly reported their false roots |
| `renew`, second | No violation, and a slowest wait of 7.6 s, which was not traced. The checkout was rebuilt under it, and its last amendment found no node |
| `renew`, third | Three epochs under load, slowest 1.69 s, no violation, and no founder's data left. With all members rekeyed, the observer proved the first transfer and audited the ledger |
