# Compiling once

In the drill 104 JVMs start in 72 s. On 32 cores with AVX2, their compilers took 7.5 cores and their first threads 2.2: [a third of the machine](where-the-time-goes.md).
There were three causes.

- A JVM that boots with an incubating module cannot use an archived module graph. So the nodes' ahead-of-time cache held parsed classes, but neither linked ones nor the compiler's decisions.
- An orderer or holder compiled every hot method twice. It was compiled with counters, refused by the optimising compiler because of our directives, and compiled again without counters.
- `granary node run` used no cache at all, and a release had none for nodes.

## What we do

- A node boots without the Vector API, and `VectorSupport` loads it at its first use. That takes the JDK's internal `Modules.loadModule`. A release brings its own JDK, and `ClassCacheIT` fails if another one lacks the method.
- The training run stops at the quick compiler. The JVM then compiles those methods once, without counters, at their first call. The kernels are excluded from the training, or they would never reach the optimising compiler.
- Executors, and nodes on machines of their own, take the linked classes and ignore the decisions, since all their hot code should be optimised.
- An executor on a shared machine may have up to six compiler threads, where it had two.
- A release has the cache, of 72 MB, and `node run` uses it. Only on a shared machine is it mapped at a fixed address, to share its pages.

## One node

These are thread CPU seconds in a 4/4/4 network at 500 transfers a second, on four busy cores with AVX-512. Four orderers and four holders restarted together, each pair with other options, in four races.
The figure is compiling and starting in the first 60 s, as a share of that of the node with the old cache in the same race, which was 4.3 to 6.2 s.

| Options | Orderer | Holder |
|---|---:|---:|
| No cache, as `node run` had | 116% | 114% |
| Linked classes alone | 88% | 83% |
| And decisions, trained with the usual thresholds | 79%, 77% | 81%, 67% |
| Trained with a node's low thresholds (**kept**) | 69%, 75% | 74%, 78% |
| Usual thresholds, and no delay for methods that training did not compile (**the lack of delay is kept**) | 69%, 73% | 73%, 67% |
| That, with less inlining | 62% | 61% |
| Usual thresholds in the node too | 62%, 65% | 61%, 66% |
| The quick compiler alone, with no kernels | 75% | 56% |

Less inlining and the usual thresholds in the node paid it back: the node's own thread then ran up to 15% longer, the more so the older the node. Without kernels a holder's workers and repair took a third more.
Training with thresholds of 30, 200 and 800 calls made no difference beyond the noise. An executor took 33 to 36 s in its first 80, with any cache or none.

We had guessed that the quick compiler's time would halve. It fell by a third: an orderer still compiles 8,000 methods, at a quarter of a millisecond each. Only cached machine code would remove that, and JDK 25 has none.

## At full size

Each row is one run of the drill's restarts, on one machine of 32 cores with AVX2, at `ad5c14d4`. That commit takes options from the environment, and did not land. All rows but the first have bulk fetching and the executor's quicker restoring.

| | The host withheld, CPU s | Median wait, s | Longest | Half of the executors ready, s | Cores compiling; starting |
|---|---:|---:|---:|---:|---|
| `d21de96e` | 147 | 43 | 96 | 51 | 7.5; 2.2 |
| Linked classes | 75 | 23 | 82 | 36 | 7.3; 1.8 |
| And decisions | 876 | 55 | 110 | 44 | 7.0; 2.1 |
| And six compiler threads on executors, with no touching of the heap | 6 | 10.5 | 71 | 34 | 6.6; 1.6 |
| Decisions, with orderers and holders at nice 5 | 11 | 11 | 66 | 25 | 6.7; 1.7 |
| Decisions, with their compilers at nice 10 | 6 | 40 | 94 | 32 | 7.2; 2.6 |

Over 950,000 in a million were late in each. The third run was spoilt by the host, so **the compiler threads' own gain is not shown.** With them an executor did 9.3 s of compiling in its first 24, against 7.0, so that work ends sooner.
An orderer's compiling and starting in its first 24 s fell from 6.0 CPU seconds to 4.6, and a holder's from 5.8 to 4.5. That is about 1.6 cores, where we had hoped for 3.

- **Touching the heap stays.** It cost an executor 0.2 CPU seconds and about one second of its start, and it spares the first burst a stall.
- **Compilers at a low priority lose.** The machine has no idle time to give them, so nodes interpret for longer.
- **Lower priority for orderers and holders** helped executors, but made the first seconds' waits longer. It also works only among processes of one session or control group, which the benchmark's are and a member's services are not.

## Less to compile

These are thread CPU seconds on four cores with AVX-512 that other work also used. The nodes of each comparison started side by side. A holder of a full-size network that has no peer yet already compiles 4,600 methods, so half of the quick compiler's work is for the start alone.

| Change | Runs | Saves, of about 7 s in the first 20 |
|---|---|---:|
| **A holder that does not disperse never warms up batch verification.** It checks about a hundred signatures a second, and would need seven minutes to win that back | One orderer, with and without | 0.9 |
| **Nodes use copies of the two signed libraries without the signatures.** The cache holds no class of a signed jar, and each start verified both | 3 pairs: 2.56 to 2.69 before, 2.09 to 2.34 after | 0.4 |
| **Orderers and holders compile after 64 to 120 calls, and not 16 to 30.** Training keeps the low thresholds | An orderer and a holder, under load | 0.4 |
| The link's key is made by the native library, where the JDK first computed a table | The profile | 0.1 |

By count those save about two cores during the drill's restarts. That was not measured alone. The third costs the loop 1 to 3% in the second minute.

| What did not help | Result |
|---|---|
| The usual thresholds, of 128 to 200 calls | 0.5 and 0.3 s saved in the first 24, but a holder's loop is 12% dearer afterwards |
| Thresholds of 256 to 500 | Nothing saved, and the loop 4 to 22% dearer |
| No inlining in the packages that only a start uses | Under 0.1 s |
| Never compiling them | The compiler saves 0.35 s, and the first thread spends 0.25 |
| Leaving them out of the training | Nothing. We had blamed the cache's decisions, but the node's own low thresholds compiled them |

The JVM checks a signed jar on the class path against no trusted key, so the copies lose no protection. The originals stay in a release, to match its bill of materials.
