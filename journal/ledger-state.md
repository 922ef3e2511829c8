# Assets, holds and entries

## Problem

A grain trade needs several assets, accounts that are opened and frozen, m-of-n keys, holds, and feeds that are provably
complete. The state was one flat tree of 82-byte rows, fixed in number, and the speed of a transfer rests on that. A plain
transfer was allowed to get 5% slower: 1.7 of the 34 µs or so that it costs an executor in all. We aimed for 2%.

## Options

The first three were rejected on paper, and not built.

| Option | Why not |
|---|---|
| Grow the flat tree, with leaves wide enough for an asset, a status and eight keys | Every plain transfer would hash and copy the wide leaf, and every snapshot, checkpoint and undo format would change |
| Holds as rows of that tree | Rows are never freed, and holds come and go |
| A hash chain over each member's entries, for its feed | A chain is checked backwards from its head, so a reader far behind could not go forward from a cursor in bounded steps. By counting, it also makes each entry wait for the one before, which defeats hashing sixteen at a time |
| **Chosen:** keep the table, and put all else in [a second tree](register.md). Number each member's entries, and put each block's under a root | A plain transfer pays only for its entries |

A founding account moves to the register the first time that it needs more than a row can say. So a row in use is always open,
of one asset, with one key and nothing held, and one comparison of its balance says so.

## How the rules run

- **A lone transfer between two rows** is judged on the dense array of balances, as before.
- **Anything else is tried on copies** (`Attempt`), and its writes are made only if every operation passes. There is no undo to get
  wrong. This states the transfer's rule a second time, so `LedgerModelTest` holds both to one naive ledger.
- **Records in use lie decoded in front of the trie** (`Overlay`), so a hot account is filed once a block. At 4,096 records they
  are filed in the middle of the block, which readers cannot see because the trie is immutable.
- **Entries are written in the layout that is hashed,** each with the index of its account's previous one, and hashed in runs that
  do not depend on themselves. One hash serves as both the account's head and the leaf of the block's tree.
- **The queue of deadlines is never stored.** It is rebuilt from the holds on file.

## What a plain transfer costs

All figures are ours, from a busy machine, in processor time on the applying thread. The builds before and after were loaded into one
JVM and ran alternate blocks, over 2 million rows drawn as Zipf 1.0, so that both met the same contention. Separate processes
differed by more than the change does. Each figure is the median block of one run, in microseconds a transfer.

| Block | Processor | Before | After | Added | Of 34 µs |
|---|---|---|---|---|---|
| 4,000 | AVX-512 | 1.95, 2.37, 2.49, 2.62 | 2.39, 2.95, 3.04, 3.16 | 0.44 to 0.57 | 1.3 to 1.7% |
| 4,000 | `-XX:UseAVX=2` | 2.98, 3.15, 3.96, 4.06 | 3.56, 3.70, 4.69, 4.69 | 0.55 to 0.72 | 1.6 to 2.1% |
| 400 | AVX-512 | 3.43, 3.47 | 4.09, 4.19 | 0.66 to 0.72 | 1.9 to 2.1% |
| 400 | `-XX:UseAVX=2` | 5.53, 5.84 | 6.34, 6.68 | 0.81 to 0.84 | 2.4 to 2.5% |

That is inside the 5%, and **misses 2% without AVX-512 or in small blocks**, where filing 40 members' books counts for more. The ledger's own
step is about a fifth slower, and allocates 1,700 bytes where it did 1,100. This leaves out the index of entries, and was not a
run of the whole network.

Most of what was added is hashing that the design calls for: an entry of 168 bytes takes three blocks of SHA-256 where it took two,
and each brings a node of the entries tree. The lanes took only two blocks, and now take three. In a profile, the rest was writing
the entries out and fetching the payee's row.

## What the register costs

`LedgerCost`, among the execution layer's tests, measures these. The register held a million accounts, except in the last row. Two
runs each, as above; the longest slice is from the second.

| Load | Each transaction | Longest slice |
|---|---|---|
| Transfers between the same two register accounts | 1.4, 1.8 µs | 7 ms |
| Transfers between any two of the million | 22, 27 µs | 56 ms |
| A full block of 16,000 transactions, each of 32 such transfers | 710, 850 µs | 143 ms |
| 31 assets added to a catalogue of 960, and then refused | 190, 140 µs | 20 ms |

A cold transfer is 40% rehashing the trie and 30% walking it, at about 20 levels of cache misses. So one thread settles
about 40,000 a second of them, which is the peak with nothing to spare. **A network's busy accounts should be founding ones, or few.**

## The worst block

A slice used to count transactions, and now counts operations, holds swept and records filed. The executor goes on answering through
the worst block, which at first was the third row: half a million transfers in 16 MiB.

Its million entries take 250 MB with their tree. As first written, the reads' last three blocks each kept theirs, and the buffer
doubled as it grew. By counting that was 1.4 GB, which one member could have used to exhaust every executor's heap. Reads now keep
only what they need, and a large buffer grows by quarters. Four such blocks in a row ran in a heap of 2,400 MiB, with full
collections, but with an empty id window and no index.

That block took 11 to 14 s, and beside a full id window it ran out of memory. Storage shares out bytes, and 25 bytes of such a
transaction cost as much as nine plain transfers, so about 1 MB a second of them would have filled the applying thread. Such a
transaction now takes 256 bytes of its batch for each operation. A block then has room for 2,047 of them, which took 2.6 s on a busy
machine. [The third review](bugs/third-review.md) has the options, and what is left.

## Found on the way

- The id window packed an origin into 31 bits, which was every account there could be. Members as origins, and high account
  numbers, would have shared ids or been paid twice. They now have a table of wider rows. Found by reading, before any ran.
- Members choose account numbers and ids, so they could make Java's hash codes collide. The overlay's keys are comparable, which bounds
  that.

## The whole network, before and after

At 40,000 plain transfers a second, timed alternately, a million cost 460 CPU-seconds before and 470 after (medians of three), and the
median wait was 164 and 162 ms. The executors' share rose by 5%. [The figures from before the lanes](before-the-lanes.md#timed-alternately) have each run.
