# An executor's cost with a signature and a payment key on each transfer

This follows [the first round](executor-cost.md), which had shared signatures and no keys, and [the one register](one-register.md). No format and no root changed.

## The problem

Thirteen executors share 32 cores with 91 other nodes. For 40,000 transfers a second each may spend about 15 µs on one, and for 62,500 about 12.

We profiled a real executor with async-profiler: 4/4/4, 25,000 a second, `--signing each --keyed`, 2 million accounts, Zipf traffic, the index on, about a minute into the load.
Its neighbour, which was not profiled, took 38 µs a transfer in all its threads, and each allocated 16 kB.

| Part | µs under the profiler |
|---|---:|
| Rules, entries and trees | 10 |
| Signatures | 9.3 |
| Links, watches, receipts and reads | 7 |
| RocksDB: writing, flushing, compacting | 2.3, 0.9, 1.5 |
| The optimising compiler | 4.6 |
| Parsing; coding again | 2.2; 0.9 |
| Reading key logs back for their payers | 1.8 |
| The collector | 1.0 |
| The index | 0.6 |

## The result

**Both targets are missed.** Measured in the same way, an executor now takes 24 to 25 µs where it took 38. These are single runs, at different times, on a busy machine.

One network ran two executors of 7a4331f7 beside two new ones, half of them with AVX2, for 2.4 million transfers with no violation. It was starved of processors, so the old ones fell behind
and the new ones served nearly all the receipts. Its costs, 46 and 52 µs against 40 and 49, therefore compare unlike work.

At 31/60/13, on quiet machines with only AVX2 that the load saturated, the executors took 12.9 cores for 22,000 to 25,000 transfers a second at 267af6b4, and 12 for 28,000 to 30,000 at b8dc2cef.
That is 41 µs and about 32. The runs were not by turns, the commits differ in the other layers too, and the later one lacks the change to parsing. No run lasted until the id window was full.

## What each change gains by itself

These are thread CPU times on a Zen 5 whose 32 processors had a load of 15 to 150 from other work. So each pair ran at the same time, or by turns in one JVM, unless it says
that it is from two profiles. Read the ratios. "AVX2" is the same processor with `-XX:UseAVX=2`.

| Change | Before, µs | After | How it was measured |
|---|---:|---:|---|
| Accounts are read in place and found by a hash table | 6.4 | 5.5 | `LedgerCost keyed` |
| The same, with uniform traffic | 9.0 | 5.6 | `LedgerCost uniform` |
| The same, for a transaction of 32 cold transfers | 268 | 118 | `LedgerCost widest` |
| That, one visit to each leaf at the block's end, and faster hash lanes | 7.7 | 3.2 | `LedgerCost keyed`. The last two were not measured apart |
| One signature equation for 2,000 signatures, not 444 | 8.2 | 6.4 | a loop |
| The same, not 90, as members' own lanes give | 11.5 | 6.4 | a loop |
| Hints for the keys' square roots; with AVX2 | 4.34; 10.7 | 4.02; 9.9 | by turns, 1,300 new signatures each time |
| Scalars by columns, and coefficients from SHA-256 | 6.28 | 6.21 | by turns. Other sizes gave from 2% worse to 7% better |
| Authorisations are read in place, and bodies hashed in lanes | 1.9 | 1.3 | by turns |
| The newest uses of keys are served from memory | 1.8 | 0.2 | two profiles, of the background threads |
| Compaction in smaller steps | 1.1 to 1.5 | 0.3 to 0.9 | four samples of 15 to 45 s, early in a ledger's life |
| Less inlining: the compiler's time after 55 s | 2.1 | 1.05 | two executors of one network. In the first 55 s it took 12 and 7 s |

**The rules work on one form of account.** A `WorkingAccount` has its amounts as fields, and reads its asset, status and keys from the leaf's bytes. Every operation uses it, so
there is no second rule for plain transfers. A transaction changes accounts in place and puts them back if it is refused, where it used to fill three hash maps with copies.
The ledger still allocates 3.6 kB a keyed transfer, where it took 6.6. About half is its output: entries, trees, patches and the hashes that it replaced.
`LedgerCost` prints its last root, which was the same before and after for 3 million keyed transfers, and for the uniform, widest and catalogue loads.

**Only the rules must be serial.** The trees of results, entries and key logs are built once the last transaction has run, from the block's own buffers, and the register's tree
from sorted slots and hashes. All of it is still on the main thread. In a profile of 4.25 µs the rules took 1.65, those trees 0.9, and the register 1.65.

**Batches wait for company only behind a running check,** so an idle executor starts at once, and an ordered batch never waits. The price is that a task is longer: about 13 ms
for 2,000 signatures, and 20 with AVX2. A forged signature fails the joint check, and each batch is then checked alone. The forger's lane is checked alone from then on.

**A hint is not trusted.** [A cache of decoded keys](batch-verification.md#the-sum) of 16,384 entries had gained 1%. This table has 262,144, and holds only the x coordinate, which two multiplications check.

## What failed

| Attempt | Result |
|---|---|
| The first flat version wrote the leaves, made their patches and hashed them in three passes | Each pass missed the cache again, for 0.45 µs. The leaves are now copied together as they are written, in the order of their slots |
| Gathering points by interleaving whole vectors (c4e63b52, reverted) | 8.25 µs against 8.18, and 12.4 against 12.2 with AVX2. We had expected to save 0.6. The vectors pass through unaligned memory, which may be why |
| The Vector API without its bounds checks, which the profile charged 2 µs | No gain. The profiler puts the time of a whole kernel on its first load |
| `InlineSmallCode=500` and `FreqInlineSize=50` | The compiler saved 0.2 µs more, and the code lost 1.0 |
| Promoting objects at their first collection | No gain |
| The parallel collector | 15.5 s of collecting where G1 took 12.6, and two full collections in three minutes |

## How far from the roofline

The floors are estimates for native code on a core of its own. The last column is from the final profiles, on shared cores.

| µs a transfer | Floor | Now | What is left |
|---|---:|---:|---|
| Signatures | 3 | 4 to 6; with AVX2, 7 to 9 | Three quarters is field arithmetic, and Java cannot reach the 52-bit multiplier |
| Rules, entries and trees | 1.2 | 3.2 to 4.3 | A third is some 20 hashes, and a quarter cache misses |
| Parsing and coding again | 0.6 | 2.3 | The body is still decoded into objects. A second parser would save about 0.5, but the two would have to agree on every input |
| Links, watches and receipts | 0.3 | 4 | One of four executors serves three times the watches of one of thirteen |
| RocksDB | 0.2 | 3.0 | 463 bytes are written twice. The portable library computes CRC32C without the processor's instruction, by the look of its 0.85 µs |
| The collector and the compiler | 0 | 2.5 | A young generation of 768 MiB saved 0.6, and two collecting threads 0.2. They cost 512 MiB for each executor, and longer pauses |

Dropping the overwritten patches from a checkpoint would save about 6% of the bytes written, by counting. It was not built.
