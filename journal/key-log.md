# The key window and the key logs

## The problem

[Payers](payment-keys.md) vouch for their member's keys up to a ledger time, and executors check the time since. So an executor needs the keys of the last
id window in memory, at no more than 1 µs a key, and must give each member a list of all its keys that proves a key unused. A wiped executor must get both back.

## The window

| Option | Why not, or why |
|---|---|
| A table for each second, as [the id window](id-window.md) has | An id names its bucket and a key does not. A claim with an old `since` would probe 300 tables for each of eight keys, and any member can send those. Not built |
| One table that doubles | Doubling paused a block for 44 to 280 ms on the first prototype, and forgetting needs deletion |
| A window for each log | Any member may use the whole spare capacity, so each of 180 tables would have to be sized for all of it. Not built |
| **A queue of rows, chained newest first from one table that is sized from genesis** | Chosen. A search stops at the first row that is too old, so nothing is deleted or rebuilt, and forgetting drops pages. A key takes 24 bytes, and the table 32 MiB |

The table is allocated in parts of 1 KiB as they are first used. A ledger without claims pays nothing for it, and no block waits for 32 MiB to be cleared.

## What a key costs

`KeyCost` runs the same transfers on two ledgers by turns, one with claims, for 340 s of ledger time. The figures are the applying thread's CPU time, as the median of the last 400 blocks.
They cover the rule, the log's hashing and preparing its writes. They leave out the claim's signature, its parsing on a worker, the collector's threads and RocksDB.
The machine's 32 cores had a load of 50 to 155 from other work, so a plain transfer took 1.7 to 3.6 µs in these runs. Each figure is one run.

| Transfers a block | Keys a claim | Age of `since` | Keys in the window | First version, ns a key | Now |
|---:|---:|---:|---:|---:|---:|
| 4,000 | 1 | 0.5 s | 12 million | 1,105 | 763 and 836 |
| 140 | 1 | 0.5 s | 420,000 | 1,354 | 984 |
| 800 | 8 | 0.5 s | 19 million | 343 | 326 |
| 4,000 | 1 | 299 s | 12 million | 2,680 | 1,516 |
| 800 | 8 | 299 s | 19 million | 1,730 | 1,007 |

Prefetching the buckets of 64 claims together gave 1,001 ns in the first row, under a profiler. The rest came from three changes that were measured only together: remembering the row
of the last `since`, writing a use by direct calls, and huge pages, which a node has and the first runs lacked. The prototype's 0.3 to 0.4 µs is what a guard costs here.
A claim costs more because its entry has 112 bytes to encode and hash, which in the profile was half of the cost.

## The logs

- **The register holds a log's frontier, and not its root.** A snapshot then has all that is needed to extend the log, and a page is proven by appending to an earlier frontier. One routine does both.
- **Logs are written with each block.** Writing them with checkpoints would make fewer and longer rows, but would need a second path to serve the tail from memory.
- **Only subtrees of 64 entries and more are stored,** which is one byte an entry. A page from the middle of a group has the server hash up to 63 entries.
  A frontier with each row would have been several times the size of a quiet log.
- **Holding a block means holding its uses.** The first plan gave each log its own list of gaps, with its own state in `status` and its own reason to replay. Tying the logs to the archive's gaps needed none of that.
  A stretch's backfill follows each log back until a page begins before the stretch, and finds its place by a binary search of the disk. So it keeps no cursor, and a download that is given up leaves its pages for the next.
- **Rows may overlap,** since a block and a peer's page cut the same entries differently. Their keys hold both ends, so that neither overwrites the other.
  A page counts as stored only if a row ends exactly where it does. "At least that far" would be wrong: a longer row from an abandoned snapshot is deleted at the next start, with all else beyond the checkpoint.
- **Any member can read any log.** It could compute them from storage anyway.

On a real 4/4/4 network on the same loaded machine, one client read 496,190 entries five times, with eight pages at once, at 880,000 to 1,040,000 a second. That is verified and decoded, and stored nowhere.

**Left as it is:** state sync fetches the pages of one log one after another, since each is checked against the next. Different logs go side by side. If one log alone takes 40,000 keys a second,
its window is 3,000 round trips, and a peer that dawdles can stretch each of its turns to a second. The executor replays from storage meanwhile. That case has not been measured.

## Reading a log into a cache

`scripts/measure-payers start` times a gateway from the command that starts it to its first settled payment. It ran at 476c0e0f, on 4/4/4 and 32 AMD EPYC cores with only AVX2.
Each claim has one key. The rate is the keys over the time that a start without a cache takes beyond one with it.

| Keys | With a cache, s | Without | Keys a second | Peak memory without, MiB | Tables, MiB |
|---:|---:|---|---|---|---:|
| 2 million | 3.94 | 7.32, 7.69, 8.06 | 592,000, 533,000, 485,000 | 564, 575, 522 | 266 |
| 4 million | 4.22 | 12.24, 12.87, 12.67 | 499,000, 462,000, 473,000 | 623, 580, 504 | 532 |

**The target of 500,000 a second is missed.** The second two million took 5.0 s, which is 400,000 a second, so a longer log may be slower still. Memory did not grow with the log.
This was not profiled. Reading alone was twice as fast, on another machine, so the writes to RocksDB are the first suspect.

A first attempt filled another member's log by mistake. Its eight starts took 4.07 to 4.44 s, and show only the start. The script now fails if the cache is too small to hold the keys.

## Old ledgers

A claim's bytes made a batch void in 0.2. An activation height would make a batch's verdict depend on the chain, which evidence and storage cannot see. So claims are well formed only under a header
that 0.2 could not parse. It is nine bytes longer, which raises a certificate's limit. A certificate of old headers keeps the old limit, so that no old verdict changes.

## The audit

`audit` keeps every key in a temporary RocksDB to find one that was used twice. Any member can do that on purpose, and for ever. So it is listed for every member, but fails the audit only for the auditor's own.
The first version took the connection's member for that, and so passed on a local network, where every member is the auditor's. A real run with a deliberate reuse showed it.
