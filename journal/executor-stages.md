# The stages of a block

This follows [an executor on several cores](executor-pipeline.md). No root and no stored format changed.

## The problem

On separate machines, 31/60/13 was offered 250,000 transfers a second and saved about 238,000. The executors had eight cores, of which 2.5 were idle.
Applying blocks took 0.72 s of each second on a usual machine, and 0.90 on those that fell behind. Only 0.28 s of that were the rules. The rest was hashing that came after them, and waiting for its parts.

An eight-core machine that is once 85% busy counts as crowded until it is under 62%, and a crowded one split only work of 30,000 leaves. So a block's 25,000 results and its changed accounts were often hashed on one core, the latter on the machine's thread.

## The design

- **The rules hand over a stretch of about 2,000 transactions at a time.** While they run the next, one core chains the last one's entries, and another builds the two trees. Each step is a fork and join of parts that share nothing, so the simulator needs no threads and no root can depend on timing.
- **The caller always takes the first part,** so the rules stay on one core.
- **A changed account counts as two leaves** when the register's writes are split.

A tree is now built from its left edge as leaves come. That replaced the splitting of trees into subtrees, and of entries by chain.

## What each change gains

Loops ran the old and the new code by turns in one JVM, on a Zen 4 whose other threads were busy, with keyed transfers among two million accounts and Zipf's law. Figures are µs a transfer, as medians. Both sides gave the same roots.

| Change | What was timed | Before | After |
|---|---|---:|---:|
| Hashing beside the rules | Applying a block of 25,000 on four cores, by the clock | 2.77 | 2.34 |
| Short inputs of one length share their padding; a state is reset and read without calls | Updating the register, for blocks of 2,000 | 2.09 | 1.89 |
| The same, and a table in place of a tree map of key logs | Applying those blocks | 3.62 | 3.45 |
| Keys and signatures are copied side by side first; scalars are read seven bytes at a time | Signatures, AVX-512 | 8.64 | 8.18 |
| The Vector API tests no bounds, in JVMs side by side | Signatures, AVX-512; AVX2 | 8.92; 10.63 | 7.33; 10.43 |
| The weighted sum's steps are scheduled beforehand | Signatures, AVX2 | 10.94 | 10.61 |
| Coding matrices come from logarithms | Decoding and parsing batches of 12 | 6.74 | 6.03 |
| The codec throws for itself | Decoding and parsing batches of 170; applying | 3.09; 3.60 | 2.85; 3.39 |
| [Hints](signature-hints.md) | Signatures, AVX-512; AVX2 | 7.31; 9.91 | 6.23; 7.19 |

The optimising compiler inlines no method of an exception's class. So `MalformedException.require` had cost a call for each field that any node read.
RocksDB's batches now get their size beforehand, and a request without changes is no longer a commit. Neither was measured alone.

All together, without the hints and the bounds, each pair by turns:

| | Before | After |
|---|---|---|
| Checking batches of 170, coded 20 of 60, AVX2 | 14.6; 15.6; 15.2 | 13.3; 13.9; 13.6 |
| The same with AVX-512 | 9.0; 12.0; 12.4 | 8.5; 11.0; 11.5 |
| Applying blocks of 2,000, the register, and the rows to store | 5.9; 6.6; 6.4 | 5.7; 6.1; 6.1 |
| Applying a block of 25,000 on four cores, by the clock | 2.47; 2.65 | 2.03; 2.08 |

## In a network

One network of 4/4/4 on four overloaded cores ran two executors with all these changes and the hints, beside two with the old classes. Each row is one run of 85 s, of which 30 were measured. Both had no violation.

| µs a transfer | Workers, before | After | The machine's thread, before | After |
|---|---|---|---|---|
| AVX2, 9,000 a second | 21.3; 21.3 | 17.2; 17.4 | 11.8; 12.8 | 12.6; 12.7 |
| AVX-512, 10,000 a second | 16.3; 16.7 | 13.8; 13.9 | 12.5; 10.4 | 12.1; 12.3 |

So the workers gained a sixth to a fifth, and the machine's thread nothing that these runs show. At such rates most of its time is the fixed cost of ticks and reads, which depends on the clients that chose it.

On separate machines the two commits ran on different hosts and at different rates, once each. The later had the hints for R, and none for keys. The figures are the median and the range of 13 executors, in µs a transfer.

| | Before, at 152,000 a second | After, at 131,000 |
|---|---|---|
| Applying, by the clock | 2.26 (1.94 to 5.96) | 2.03 (1.49 to 3.41) |
| Updating the register, by the clock | 0.59 (0.54 to 2.42) | 0.57 (0.39 to 1.11) |
| All processor time | 19.8 (18.3 to 25.9) | 19.7 (16.6 to 25.9) |

**That shows no gain in processor time,** though the fixed cost weighs more at the lower rate, and the hosts differ by more than the gain. Where a host withholds two of the eight cores, applying still takes over 3 µs.
Probably a helper that has begun a part and lost its core holds up the join, and a block now has more joins.

## What failed

| Attempt | Result |
|---|---|
| A fourth core unpacks the next stretch for the rules | 1.94 against 2.00. The rules then wait for the other core's cache |
| Gathering points by blends of shifted loads | 2 to 3% slower, in both widths |
| Equations of 5,000 signatures, not 2,500, with those blends | No gain |
| Coding in slices of 1.5 KiB, not 4 | 0.1 to 0.2 µs slower |
| Starting a product's columns from their offsets, which saves 5 of 184 instructions | No gain beyond the noise |
| Hashing the coefficients' transcript in larger updates | No gain |
| The parallel collector; compact object headers | No gain in the ledger's loop |
| The compiler's usual inlining | 5% in the ledger and 2% in batches. Shared machines keep the modest one, which compiles in half the time |

## How far from the roofline

**The target of 14 µs with AVX-512 is missed.** On separate machines an executor takes 17 µs at best. The profile is flat. What is left, in the loops above with AVX-512:

| | µs | Why it stays |
|---|---:|---|
| Signatures | 5 to 6 | About 35 additions of points each, and a SHA-512 |
| Pieces, coding again and parsing | 3.4 | 1,500 bytes of pieces are hashed, and 1,000 are coded |
| Rules, entries, trees and the register | 6 | Over 20 hashes, and a dozen cache misses |
| Links, watches, the disk and the collector | about 4, by the profile | Spread over dozens of methods |

Nothing was done about the fixed cost of a tick, whose largest single item is under a tenth of it. Results, key logs and index rows are still written twice. Skipping RocksDB's log would save about 0.7 µs, but a crash would no longer lose only a tail of the writes.
