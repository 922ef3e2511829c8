# Executors first

In the drill's restarts the machine is full, and Linux shares it out by thread. The executors need about 9 cores for the load alone, and 3 more to compile and restore. They got 7.9.
So each took 40 s to return, while another was killed every 5.5 s. Once five were out, the saved rate fell to a fifth of the load.

**Where a machine runs 32 nodes or more, `granary up` and the benchmark start orderers and holders at `nice 5`.** Executors and clients keep the usual priority.
It changes no work, only who waits. It has an effect only among processes of one session or control group, which the benchmark's nodes are. Nodes in sessions of their own, as `up` starts them, get equal shares where Linux groups by session.
`granary node run` sets no priority. Under systemd, `CPUWeight=300` in an executor's unit should do the same, which we have not measured.

## At full size

Each row is one run of the drill's restarts on 32 cores with AVX2. The first two ran on one machine and one commit, and the last two on another machine and a later commit.

| | The host withheld, CPU s | Late in a million | Median; longest, s | Executors: cores; half ready after, s |
|---|---:|---:|---|---|
| Equal priorities | 290 | 723,605 | 25; 73 | 7.9; 40 |
| Orderers and holders at nice 5 | 14 | 598,230 | 3.0; 38 | 10.0; 21 |
| The same (**kept**) | 7 | 404,583 | 1.7; 31 | 10.1; 19 |
| Only holders, at nice 7 | 9 | 676,229 | 3.6; 45 | 9.4; 31 |

The host spoilt the first row, so **the gain over equal priorities is not shown by a clean pair.** On quiet hosts, earlier commits' executors were ready after 30 to 34 s, and [an earlier trial](compile-once.md#at-full-size) of nice 5 gave 25.
The cost is that more views time out: 875 against 211 in the last two rows, summed over the orderers.

## What did not help

We looked for a cheaper start first. At full size and 2,000 transfers a second, we restarted 24 orderers and 48 holders, each with one of several sets of options, and counted their threads' CPU seconds.
Each figure is the mean of three to ten nodes. The rows are of two runs, so each is given as a share of the usual options in its own run: 9.0 to 9.7 s for an orderer's first 20 s, and 7.7 to 8.0 for a holder's.

| Options | Orderer: first 20 s; first 55 s; later | Holder |
|---|---|---|
| No decisions from the cache, no profiling in compiled code, the usual thresholds | 96; 103; 104% | 91; 98; 111% |
| The same, with five times the thresholds | 100; 111; 118% | 101; 106; 120% |
| The same at the usual thresholds, and the optimising compiler for all that is very hot | 98; 107; 107% | 94; 99; 113% |
| Less inlining and fewer passes in the quick compiler | 97; 102; 106% | 93; 93; 101% |
| The quick compiler alone | 85; 100; 113% | 74; 81; 108% |
| No vector kernels | 92; 108; 122% | 85; 94; 108% |
| Code that only a start needs is never compiled | 102; 102; 99% | 100; 103; 106% |
| No huge pages | 105; 105; 104% | 103; 101; 105% |

What the compiler saves, the interpreter spends. We had expected the last but one to save 0.4 s, and it did, but the first thread took 0.3 s longer. Holders without kernels would save about 0.8 cores during the restarts, and cost 0.4 ever after.

A holder's start is flat. Its quick compiler takes 2.7 s for 10,000 methods, the kernels 1.2 s, and its first thread 1.2 s. Of that last, the native signature library with its signed jar takes 0.25, the JVM itself 0.2, reading the genesis 0.25,
the link's P-256 key 0.1, and RocksDB 0.1. The handshakes take 0.2 s in all. We changed none of these, as each is at most 3% of a start.

We also switched every thread's policy each 12 s during one calm run at 15,000 a second, twice for each:

| | Context switches a second | Cores of nodes and clients |
|---|---:|---:|
| As usual | 95,000; 92,000 | 22.5; 21.6 |
| `SCHED_BATCH` for all threads | 81,000; 81,000 | 21.1; 23.0 |
| `SCHED_BATCH` for all but loops and disk threads | 86,000; 86,000 | 21.7; 21.2 |
| Those threads at nice 5 | 92,000; 93,000 | 22.7; 21.1 |
| Slices of 20 ms | 87,000; 82,000 | 22.4; 23.2 |
| Each node kept to eight cores | 100,000; 97,000 | 21.5; 21.0 |
| Each layer kept to its own cores | 88,000; 90,000 | 22.2; 22.3 |

None saves more than the noise. The median wait was about 500 ms in most windows, and up to twice that with long slices or a layer's own cores.
