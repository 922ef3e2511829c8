# Late transfers

A transfer is late if it has no verified outcome after 2 s. Figures are simulated, with seed 1, unless they say otherwise.

## The drill

`scripts/drill` writes one faults file and hands it to `bench` or `sim`, so it needed no new kind of fault. A stuttering member is a row of short pauses, and a site without power is a pause that ends in a kill.

- **Whom it counts.** With Zipf traffic the busiest member sends 3,300 a second in a burst, and has reserved 1,400. A token bucket would leave it out for two minutes afterwards. So a member is left out only in the seconds in which it exceeds its reservation.
- **Sites on real processes.** An emulated link does not know its peer, so every pair is 40 ms apart. That is a little harsher than four sites.
- **No goodbye.** A stopped process closes its links, and a leader with no link is skipped at once. A silent one is absent after one view. The parts `restart` and `site` had no timeout at all, so nothing was built.

| Longest wait within reservations, ms | `restart` | `slow` | `site` | `wipe` | `replace` |
|---|---:|---:|---:|---:|---:|
| Simulated 4/4/4, 05279a63 | 1,380 | 1,279 | 1,267 | 1,351 | 831 |
| Simulated 31/60/13, each part alone, 05279a63 | 1,852 | 1,179 | 1,334 | 1,227 | 857 |
| The same, shortly before b98b386b | 1,670 | 1,220 | 1,448 | 1,419 | 857 |
| **Real** 4/4/4 on 32 cores with AVX2, 5be7c4ca | 1,303 | 1,866 | 1,557 | 1,447 | 660 |

Each is one run, and none had a late transfer. The real one counted 2.9 million, with no violation. `site` alone also ran on real processes, by turns. 05279a63 gave 2,268 ms, with 997 late in a million, and 1,780 ms.
5be7c4ca gave 1,611 ms. One more run of each was cut off before its report. Many other changes lie between those commits.

**`restart` has the least slack at full size.** At 05279a63 a simulated executor needed 26 s to be back at the tip: 6 s to start, about 4 s before its first block ran, and then cold code that gained 7 blocks a second.
So five were behind at once, and members moved to their own lanes. Nothing was done about that here.

## The kept attacks

Each ran once with `sim --load 15000 --links 40:500 --sites 3 --loss 0.1 --weight 8 --duration 8 --drain 8`. Files that begin at 10 s or later were moved to begin at 1 s, so their later faults and their ends were not reached.
`delay-ramp` ran five times as fast, for 15 s. The three files that take a quorum away were left out.

"Before" is 05279a63. "After" is shortly before b98b386b, with the fixes of [B640](bugs/B640-two-processes-behind-full-blocks.md) and [B666](bugs/B666-a-backlog-behind-silent-holders.md), but also wider windows, the one requester and faster executors.

| Attack | Longest before, ms | After | Late in a million before | After |
|---|---:|---:|---:|---:|
| `bare-quorum-and-burst` | 1,647 | 2,228 | 0 | 17,425 |
| `crash` | 758 | 737 | 0 | 0 |
| `delay-ramp` | 1,205 | 1,232 | 0 | 0 |
| `flood-and-censor` | 1,579 | 1,369 | 0 | 0 |
| `flood-and-stall` | 2,630 | 2,453 | 140,375 | 146,727 |
| `forged-and-void` | 1,192 | 1,150 | 0 | 0 |
| `forged-void-and-stall` | 2,415 | 2,318 | 79,129 | 51,870 |
| `hidden-blocks` | 1,961 | 2,017 | 0 | 269 |
| `hoard-and-stall` | 1,872 | 2,009 | 0 | 335 |
| `late-pieces` | 553 | 478 | 0 | 0 |
| `leader` | 433 | 449 | 0 | 0 |
| `lie` | 1,385 | 1,474 | 0 | 0 |
| `member-flood` | 1,312 | 1,080 | 0 | 0 |
| `one-machine-ten-in-a-row` | 2,419 | 2,544 | 89,559 | 72,692 |
| `padded-acknowledgements` | 1,479 | 1,379 | 0 | 0 |
| `pause` | 2,024 | 1,682 | 269 | 0 |
| `replace-a-third` | 1,061 | 867 | 0 | 0 |
| `searched-bare-quorum-and-flood` | 2,697 | 2,760 | 138,195 | 110,246 |
| `searched-flood-and-corrupt` | 3,355 | 3,075 | 114,200 | 88,410 |
| `searched-flood-and-pause` | 3,351 | 3,072 | 113,754 | 91,183 |
| `searched-hoard-and-hide` | 3,864 | 2,661 | 221,089 | 76,774 |
| `searched-hoard-and-stall` | 2,720 | 2,998 | 195,887 | 113,699 |
| `searched-member-hoards` | 2,707 | 2,594 | 204,082 | 119,389 |
| `searched-narrow-links` | 1,734 | 1,914 | 0 | 0 |
| `searched-one-machine` | 1,515 | 1,835 | 0 | 0 |
| `searched-void-and-hoard` | 2,761 | 3,043 | 150,530 | 154,207 |
| `stretched-deadline` | 2,444 | 2,185 | 53,118 | 41,154 |
| `ten-leaders-in-a-row` | 2,354 | 2,410 | 78,167 | 50,431 |
| `thin-hoard` | 867 | 576 | 0 | 0 |
| `throttled-dispersers` | 826 | 659 | 0 | 0 |
| `wiped-executors` | 430 | 876 | 0 | 0 |
| `withhold-and-dawdle` | 1,668 | 1,787 | 0 | 0 |
| **Worst, and mean** | 3,864 | 3,075 | 49,323 | 35,462 |

Single runs are noisy: `bare-quorum-and-burst` gave 1,864 ms and none late a few commits later. Its median rose from 645 ms to 849 and 736, and we did not find which change did that.

- **B640's rules have a cost under floods.** Thin floods are taken for floods later, so blocks are fuller, and holders sign twice as many answers. `stretched-deadline` went from 82,000 late in a million to 183,000, and its median from 958 ms to 1,548.
  Taking away any one of three rules gave 86,000 to 98,000. The trace showed two honest leaders whose full blocks, after failed views, missed the deadline.
- **So a block after a failed view now fills at most two thirds of the certificate.** That gave 71,000 and a median of 1,084 ms. `flood-and-stall` went from 166,000 to 115,000.
- **Ten faulty leaders in a row remain.** They take 1.75 s, which with the usual 0.45 s is late. Only a shorter deadline would help, and that would fail honest leaders on a busy machine. It was not tried.

## The drill at full size, on one machine

One run of 477cf7fb, on 32 quiet cores with AVX-512: `scripts/drill --size full --warmup 70`. Every transfer was saved, with no violation. **655,545 in a million were late, and 1,150,799 took over 5 s.**

| Part | Late | Longest, s |
|---|---:|---:|
| `restart` | 718,489 | 48.9 |
| `slow` | 391,751 | 61.5 |
| `site` | 605,189 | 76.1 |
| `wipe` | 90,784 | 57.4 |
| `replace` | 124,468 | 35.6 |

The simulator had no late transfer, but it gives each node its own processors, and charges nothing for a JVM's start. Here the saved rate sank from 15,000 a second to 7,000 during the restarts, and the backlog never ended.
So the later rows say little about their own faults. While a quarter of the nodes were silent, the rest saved 42,000 a second.

Storage took 12.2 cores, where it takes 4.4 at that rate without faults, and an executor needed 558 ms to fetch and check a batch, where it needs 16. We have no profile. The suspects are the holders' repair,
which reads twenty pieces for each that it missed, and 104 cold JVMs in 72 s.

**Own lanes do not outlast a backlog,** at least in the simulator. At full size, with shared cores and a weight of 16, all holders were paused:

| Cores | Offered a second | Pause | Saved a second in own lanes | Back on the shortcut |
|---|---:|---|---:|---|
| 32 | 48,000 | 3 s | 53,000 to 61,000 | Within 2 s of the backlog's end, 23 s after the pause |
| 19 | 15,000 | 1.5 s | 17,000 to 23,000 | Within 2 s of the backlog's end, 9 s after the pause |
| 16 | 15,000 | 1.5 s | about 15,500 | Not within 58 s. But the shortcut had fallen behind before the pause, at 13,500, so the overload had not ended |

**On real processes the backlog ends too.** `scripts/drill --size full --only restart wipe --warmup 50` ran by turns on `936464d3` and `34b7ffae`, on 32 quiet cores with only AVX2. Every answer was right.

| Three runs each | `936464d3` | `34b7ffae` |
|---|---|---|
| Late in a million | 951,045; 982,524; 943,807 | 939,631; 941,380; 959,483 |
| Longest wait, s | 83; 84; 73 | 83; 78; 81 |
| Greatest backlog, thousands | 566; 599; 512 | 627; 567; 579 |
| Best saved rate afterwards, thousands a second | 30; 29; 32 | 30; 35; 30 |

During the restarts the rate fell to nothing for up to 10 s at a time. The backlog was nearly gone by the 125th second, though the load lasted until the 103rd. The target is still missed by far.

A question for separate machines: does the drill meet its target when a node that starts or repairs takes no processor from the others?
Two more need them, since 32 cores carry only 40,000 a second at full size, and a process cannot lose unsynced writes. Does 31/60/13 carry 150,000 a second with executors of 8 cores, over round trips of 40 ms?
And how soon is the offered rate back after every machine loses power? The smallest answer is one machine for each node, of the manual's least sizes.
