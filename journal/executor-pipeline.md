# An executor on several cores

This follows [the flat ledger](flat-ledger.md). No root and no stored format changed.

## The problem

An executor took 26 µs a transfer with `--signing each --keyed`, and thirteen share one machine, where each may spend about 14. Of that, 9.7 to 10.1 µs were on the one thread
that applied, hashed and served, so no hardware could carry much over 100,000 a second. At a capacity of 300,000 with 20 million accounts the required heap was about 60 GiB.

## The result

**The targets of 14 µs and of 250,000 a second are missed.**

| µs a transfer, with AVX-512 | Before: 4/4/4 at 40,000 a second, on a busy machine | After: 31/60/13 at about 38,000, alone on the machine | Floor |
|---|---:|---:|---:|
| Signatures | 6.8 | 5.1 | 3 |
| Parsing and coding again | 2.3 | 2.6 | 0.6 |
| Rules, entries and trees | 5.5 | 3.8 | 1.2 |
| The rest of the workers: pieces' hashes, the index, checkpoints | 2.2 | 1.3 | |
| The rest of the machine's thread: links, watches, receipts | 4.1 | 2.6 | 0.3 |
| RocksDB | 2.9 | 1.2 | 0.2 |
| The collector and the compiler | 1.5 | 0.9 | 0 |
| **In all** | **25.6** | **17.6** | |
| Of that, on the machine's thread | 9.6 | 4.0 | |

Each column is one profile of 20 s, and they compare unlike work: the second has a larger code, a third of the receipts, and blocks of two ticks. Its count of transfers is only estimated.
Divided by the rate, the cores that all thirteen executors took in that run give **22 µs** without collector and compiler, so read 17.6 as the least that it may be.

On a quiet machine of 32 cores with only AVX2, 4/4/4 was offered 250,000 a second with shared signatures for 25 s, by turns, with no violation:

| Commit | Saved a second, until the last was saved | Applying a block of about 26,000; updating the register |
|---|---|---|
| With the rules in a task, and the hashing split | 149,700; 170,300; 187,600 | 71 to 90 ms; 19 to 27 |
| Also with lookups ahead, the overlap and larger flushes | 211,400; 194,000; 197,500 | 71 to 88 ms; 20 to 22 |

The worst p99 was 9 to 25 s. The best run held 250,000 for 12 s with a p99 under 620 ms. In every run a stall sent members to their own lanes, and at that rate there is no room to recover.
The benchmark's own collector paused for up to 490 ms, and an executor's for up to 82. No executor waited for its disk. Release 0.2.0 had saved 57,000 to 71,000.

**The limit is the task that applies a block:** 3 µs a transfer on that machine, with an executor using under 3 cores. In one thread here, only 1.0 of `LedgerCost`'s 3.7 µs is serial. We guess that the rules there wait
for data that other cores wrote, but did not measure it.

## The design

- **A task applies each block.** The rules only read the register, so reads go on. The task has the windows of ids and keys to itself, and the ledger throws if anybody else asks for them, so the simulator finds a misuse.
  A watch that comes meanwhile is looked up afterwards.
- **The register changes only on the machine's thread,** between two events. Moving that to a task too would have made reads, snapshots, checkpoints and the index each wait for it.
- **Fork and join** (`Parallel`) splits work of over 10,000 leaves: accounts by a keyed hash, entries by chain, results by subtree, and the register by ranges of pages with equally many changes. The caller takes parts too, so a busy machine only loses the gain.
  A crowded machine splits from 30,000 on. A hot account's chain is hashed on one core, at about 0.2 µs an entry.
- **The next block begins once the leaves are written,** while their hashes, the attestation and the receipts are made.

The first form of that overlap could begin one block past the bound on unindexed results. Raising the bound failed `HoardTest`, so such a block now waits.

Running the next block's rules before this one's entries are hashed would gain up to a fifth more. It was not built: the rules would read leaves that are being moved, and two unconfirmed blocks could be lost.

## What each change gains by itself

| Change | Before | After | How it was measured |
|---|---:|---:|---|
| Rules in a task, hashing split | 3.5 µs in all | 1.3 of it serial | `LedgerCost zipf` with `-Dblock=25000` |
| Receipts send the shared end of their paths once | about 480 bytes | under a third | `SharedPathsTest` |
| Watches in hash maps, and matched without the id window | 1.6 µs a watch | not measured alone | a profile |
| An ordered batch's forwarded pieces are hashed in its task | 0.25 µs on the machine's thread | none | a profile under overload |
| Accounts are looked up before the rules | 1.25, 1.33 µs serial, of 3.5, 3.6 | 1.10, 1.15, of 3.8, 4.1 | `LedgerCost`, four JVMs at once. With blocks of 4,000 the difference was under the noise |
| Two vectors' square roots together; with AVX2 | 5.2; 8.4 µs | 4.9; 7.4 | by turns in one JVM, 2,000 signatures, near the best of 50. The medians, on shared cores, gained 2 and 6% |
| One update for a tag and a short input | 136 ns | 119 | a loop, 64 bytes, AVX2 |
| Scalars are folded in place | 5.2 µs | 5.2 | as above. It only allocates less |
| Patches are merged for each checkpoint | 64 bytes a transfer, and half as much swept | 35, for 0.1 µs | 224,000 transfers with Zipf traffic |
| The heap is touched at the start | 4.3% of a burst in page faults | none seen | two profiles at full size |
| A young generation of 512 MiB, two collecting threads | 9% of a burst | 2% | the same two, of which only the first was overloaded |

Write buffers of 64 MiB, deltas written one at a time, eight slices of the index in a step, and pieces read in place were not measured alone. Touching the heap costs 2.8 GB for each executor from its start, and 10 GB at a capacity of 300,000.

## What failed

| Attempt | Result |
|---|---|
| Field elements aligned to cache lines | An addition took 196 ns against 222 with AVX-512, and no less with AVX2. It needs every object aligned to 64 bytes |
| Gathering points with the processor's gather instruction | 2 to 8% slower |
| Transposing them in registers | 1 to 5% faster, for a kernel of each width |
| Gathering a step ahead | No gain |
| The compiler's usual inlining | The serial part stayed at 1.0 µs |

These were only estimated. Dispersers could send executors the square roots that they have taken, as hints to be checked: 0.8 µs less, or 2 with AVX2, for two thirds more of a disperser's bandwidth.
Writing results and entries past RocksDB's log would halve the bytes written, but a crash would no longer lose only a tail of the writes.

## The heap

An id's worst case fell from 90 bytes to 77 (`HeapCost`), because its table's slots are now in pages. A keyed fingerprint in place of the body's hash would reach 52, and was not built, since a collision would change an outcome.

A replay's ledger was nearly half of the requirement, for a rare repair of data that can be made again. It is still covered up to 23 GiB. Above that, only the live ledger's worst case is, and a replay is given up if the two ledgers' real sizes do not fit.

| Capacity | Accounts | Required, MiB | With a replay's worst case |
|---:|---:|---:|---:|
| 70,000 | 2 million | 17,148 | 17,148 |
| 300,000 | 2 million | 23,552 | 36,811 |
| 150,000 | 20 million | 25,303 | 47,529 |
| 250,000 | 20 million | 30,081 | 56,139 |
| 300,000 | 20 million | 32,426 | 60,356 |

Four executors of the last row do not fit in 125 GiB.

## Not measured

No run lasted until the id window was full: one of five minutes was starved of processors and stopped. Deoptimisation after a step in the load was not looked at.
