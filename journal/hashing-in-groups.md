# Hashing in groups

A transfer costs an executor some 20 hashes of two or three blocks, and 30 blocks of its batch's pieces and body. With only AVX2 that was 55 of its 738 ms a second, at 31/60/13 and 15,000 transfers a second.
[Vector lanes](executor-cost.md) helped only with AVX-512. Elsewhere their warm-up ran all its 4,000 rounds at every start and then gave up: 1.8 CPU seconds, and 0.6 more of compiling.

## The options

These are nanoseconds for a pair of nodes, by turns in one JVM on a busy Zen 5.

| | ns |
|---|---:|
| `MessageDigest`, as before | 132 |
| The same, with 128 inputs prepared first | 135 |
| The JDK's compression function, called on a padded copy | 99 |
| Two inputs at once, a block of each in turn | 80 |
| **Eight at once** | **73** |

Each SHA instruction waits for the one before it, so the processor is half idle unless a second input is near. A digest's buffering and resetting keep the next input too far away.

The function is not public. Nodes, `audit`, `bench` and `campaign` open its package with a flag, as nodes already do to [load the Vector API](compile-once.md). A JVM without the flag uses `MessageDigest`.
A release brings its own JDK, and `Sha256GroupTest` fails on one that has changed the class.

## The result

`LedgerCost keyed` applies transfers and ends blocks, with no signatures or pieces. The four ran at the same time, once, and gave the same root.

| | µs a transfer |
|---|---:|
| AVX2: `MessageDigest` | 5.8 |
| AVX2: groups | 5.2 |
| AVX-512: vector lanes | 5.0 |
| AVX-512: groups | 5.4 |

So the gain is 37 ns a hash, where the loop promised 59, and **with AVX-512 the lanes were 0.2 to 0.4 µs better.** We deleted them all the same, with their warm-up: they were 400 lines, and a start is dearer than that difference.
Groups also serve orderers and holders, and work from the first hash, so restoring gains too. The last commit with the lanes is `ce8b353f`.

One kind of processor loses much more: Intel's servers before Ice Lake have AVX-512 and no SHA instructions. We estimate 3 µs a transfer there, and had none to measure.
