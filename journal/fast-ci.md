# Running all checks side by side

## Problem

`.ci/run` took 54 minutes on 32 cores, and `./granary test` took 11. Maven starts a module's tests only when those of every module below it have passed,
one JVM ran all 25 classes of integration tests in turn, and the model check, TypeScript, the README and the release came after that.

Timing each class in a JVM of its own showed the shape of the work. The unit tests and scenarios cost about 5,500 s of CPU, of which the testbed's are 3,000.
Most integration tests take one to three minutes and use about two cores, in bursts. So the work fits in a few minutes if nothing waits for anything else.

## Options

| Option | Verdict |
|---|---|
| `forkCount` alone | It halved the testbed's time with two forks, but the chain of modules stays, and forks of different modules know nothing of each other. Not pursued |
| One Maven for each module, after one build | Maven 3.8 finds a sibling's jar only if it packages it in the same run, or if it was installed. The nodes need jars for their class cache, and installing would write to the user's repository. Rejected on paper |
| One module that scans all others' tests | One queue, but one class path: the client's tests would no longer show that it works without native libraries. Rejected on paper |
| A JVM for each class | Tried, for the timings. The ordering layer's tests cost 680 s of CPU this way, much of it warming up. That is too much for two cores |
| JUnit's console launcher, with a small queue in front | Chosen. Short classes share JVMs, slow ones run alone, scripts join the same queue, and `taskset` gives each part its own cores. No Maven plugin can do the last two |

The queue is in Java, because the JDK is the one tool that every user has, and it knows a container's limits on cores and memory. Plain `mvn verify` still works, in turn.

## What each change gave

All figures are from one 32-core virtual machine that other builds used at the same time, so wall times are upper bounds. The run itself adds about 40 to the load.

| Change | Before | After | Load |
|---|---|---|---|
| All of it, `.ci/run`, which now also has `lint` and `nemesis` | 54 min | 10 min 38 s, with 172 min of CPU outside detached nodes | 60 to 100 |
| Four seeds side by side, `BurstBeforeTenLeadersTest` | 502 s | 83 s | 80 to 100 |
| The same, `HeavyMemberTest` | 539 s | 105 s | 80 to 100 |
| Static checks beside the tests | before any test | 81 s on 2 cores, which nothing waits for | 85 |
| Spin, TypeScript, the README and the release beside the tests | 846 s, as the sum of their times | the longest, 328 s | 85 |
| `./granary test` side by side, with most of the testbed left to `--all` | 11 min | 2 min 50 s, of which `LocalNetworkIT` took 148 s | 30 to 60 |
| The same in a fresh clone on two cores (`taskset`), after 18 more classes and methods were marked slow | not measured | 8 min 27 s with the build | 60 to 90 |

A second run of `.ci/run`, while other builds took half the machine (load 115 to 135), lasted 18 min 37 s. The short `nemesis` passed on two shared cores in 8 minutes.

Networks of real processes now hold about two thirds of all core-seconds, because each keeps four cores while it mostly waits. Three cores each would be the next step. We kept four, since a limit missed by chance costs more than a minute does.

## Eighteen minutes, missed

By release 0.5.0 the run had 234 parts and took 1,767 s after the build. The goal was 1,080 s, with no check dropped or loosened.

**The order is not the limit.** The parts held 52,941 core-seconds, which is 94% of what 32 cores give in that time, so no order can end before 1,654 s.
Replaying the log's times in other orders gave 1,697 to 1,776 s, and 1,785 to 1,803 s on another run's times, against 1,816. The last minute and a half was spent on a few scenarios of about 100 s that had no estimate. They have one now.

**The 70 parts with four cores hold 79% of the total.** Seven of them were run on two cores, which other work used too. All passed.

| Test | Seconds on four cores | CPU seconds, with its nodes | Seconds on two shared cores |
|---|---:|---:|---:|
| `SettlementIT` | 312 | 527 | 455 |
| `OldLedgerIT` | 233 | 513 | 398 |
| `OldBankFilesIT` | 166 | 329 | 241 |
| `OldPayersIT` | 96 | 262 | 235 |
| `StaleOldJournalsIT` | 90 | 209 | 204 |
| `LostOldJournalIT` | 87 | 180 | 137 |
| `AssetScaleCacheIT` | 39 | 148, with the making of the class cache | 83 |

So they use about 55% of four cores. None makes a node fail or times anything, and they now get two. We guessed that this and the estimates would save one to two minutes.
In the next run the seven held 2,952 core-seconds, and not 4,092, which is 36 s of the run. That run took 1,988 s in all, but other work shared the machine, and the unchanged parts took about 16% longer.
`InterbankIT` and `SpoiledRepeatsIT` were tried too, and stopped after four minutes with under a quarter of their tests done. They keep four.

Eighteen minutes would need all 70 on about two cores, and even then the work might not fit: at 55% it is 23,000 core-seconds, beside 11,000 for the other parts, of 34,560.
Many of them kill or pause nodes and then expect an answer within a limit, so crowding them would make CI fail by chance. We kept their cores. The ways left are a larger machine, or fewer starts of a network.

## Ports

A local network guards its ports only while a command works with it. A test that stops a network could therefore find its ports taken by another test's.
Dividing the range among the parts would have made two networks of one test collide more often. So each part gets a network namespace with its own loopback, and sees exactly what it saw when it ran alone.
The parts that download packages share the machine's loopback, and none of them resumes a stopped network. Where `unshare` is not allowed, all parts share it, and that small risk remains.
The runtime's tests took ports from a shared range with no guard at all, and now guard a block as local networks do.

## What went wrong

- `-DskipTests` does not stop Failsafe 3.6, so a build with `verify` ran the integration tests. The build stops at `package`.
- `VerdictsTest` needs Surefire's `basedir` property.
- With only a loopback, every node logged a warning, which `WatchingIT` caught ([B700](bugs/B700-a-warning-about-hardware-addresses.md)).
- The launcher's feed ends with no list of failures, so the end of a log could miss the cause. Failures are now picked from the whole log.
