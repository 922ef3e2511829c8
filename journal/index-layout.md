# The index's layout, and mending a hole that every indexer has

[The first index](statements.md) cost 400 bytes a transfer, which is 48 GB a day, and raised the executors' processor time by two fifths at
40,000 transfers a second. A hole that every indexer had stayed until an operator took an executor out of service to rebuild its index.

The targets were given: at most 150 bytes a transfer and 15% of an executor's processor time; a wiped index refills at 45,000 transfers a second under a
load of 15,000; and no hole needs an operator. Every other figure here was measured, unless it says otherwise.

## How it was measured

`scripts/measure-index` has a command for each target. It starts 4/4/4 real processes with 2 million accounts and runs `bench` against them, with
references of 16 bytes. Members share signatures, since an executor then has least else to do and the index weighs most. For `cost`, two executors keep the index and
two do not, and all four run the same blocks at the same time. The index's cost is the difference between the pairs.

**The machine was shared throughout,** with a load average of 30 to 70 on 32 cores. No run had a wrong answer or an unanswered transfer.

## Three layouts

These ran for two minutes at 15,000 transfers a second, before there was [one register](register.md). Figures are the index's own, for each transfer.

| | Whole entries, and a key for each account in each slice | The same, and RocksDB compresses with Zstandard | **Packed pages, and segments** (two runs) |
|---|---:|---:|---:|
| Bytes on disk | 437 | 203 | **122, 124** |
| Bytes written, with the log and compaction | 1,356 | 918 | 266, 274 |
| Processor time, µs | 12.0 | 19.3 | **2.9, 2.4** |
| of which RocksDB's flushes and compaction | 7.1 | 15.1 | 0.5, 0.6 |
| the thread that writes | 2.8 | 2.5 | 0.6, 0.6 |
| workers | 1.4 | 1.4 | 0.8, 0.5 |
| the thread that applies blocks | 0.3 | 0.3 | 0.3, 0.4 |
| Share of an indexer's processor time | 38% | 49% | **12.5%, 11.2%** |
| A feed page, ms | 13 | 14 | 15 |
| A statement page of an account with 20,000 entries, ms | 12 | 15 | 21 |
| A statement page of an account with 1,000 entries, ms | 21 | 24 | 41 |

The first layout's time went into RocksDB, which sorted and compacted the accounts' small keys. Compression missed both targets: it cannot shrink hashes,
and it adds to every compaction. The third layout attacks the two costs apart.

**A page leaves out what is stored elsewhere.** A transaction's key is 56 bytes, and the archive has it already, in the result at the entry's position. The archive
therefore stores results in pages of 256, so that a reader need not load a block's. The height is in the page's key, the time is stored once a page, and the
payee's entry mirrors the payer's. Of the 124 bytes that remain, 64 are the two hashes that chain each account's entries and 16 are the reference. Those hashes could be computed
again, but only from the account's first entry on, and a statement has to start anywhere. A longer reference costs its length, so the target holds up to about 40 bytes.

**Accounts are indexed a segment at a time.** About a million entries are sorted in memory and written as 16,384 rows, one for each bucket of accounts. The entries that wait for a
segment need no log, since a restart reads them back from their pages. A secret seed deals accounts to buckets, so nobody can crowd another's.

**Statements pay for it:** a page takes up to twice as long, because each entry needs a page of results as well as its own. Every transfer is written,
and few are read by statement, so we took that trade.

## With one register

| `measure-index cost` | Bytes on disk | µs | An executor with no index, µs | Share of an indexer's time | More than with none |
|---|---:|---:|---:|---:|---:|
| `--seconds 300`, at 15,000 a second | 124 | 2.6 | 23.3 | 9.9% | 11.0% |
| `--rate 40000`, for two minutes | 124 | 2.0 | 15.9 | 11.0% | 12.4% |

In the second run a feed page took 12 ms, the two statement pages 31 and 51 ms, and a statement of four entries 2 ms.

## Refilling

An indexer is wiped under 15,000 transfers a second. The time runs from the start of its process, so it includes the snapshot and the older results. Three is the most peers
that the small network has, and one is the fewest that can be honest.

| `measure-index refill` | Transfers lost | Ready after | Whole after | Transfers a second |
|---|---:|---:|---:|---:|
| Three peers, before one register | 1.7 million | 8.5 s | 13.3 s | 128,000 |
| One peer, before one register | 1.9 million | 10.3 s | 25.3 s | 75,000 |
| Three peers: `--seconds 240` | 3.7 million | 15.6 s | 26.7 s | **139,000** |
| One peer: `--peers 1` | 1.9 million | 11.1 s | 25.9 s | **73,000** |

The p99 of all transfers in these runs was 292 to 316 ms. The worst member's was 810 to 845 ms, and we did not look into why. The runs include the moment at which the executor stops.

## A hole that every indexer has

Storage has every batch, so the entries can always be made again. These ways were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Do by itself what the operator did: drop the checkpoint and replay | The executor signs nothing for hours, so a lost index would use up one of the layer's faults |
| Replay from a state just before the hole | Nobody keeps old states. They would cost every indexer disk for good, against an event that needs all indexers to lose the same blocks |
| **Replay from genesis on a second ledger, in the background** | Chosen. It needs a heap for two ledgers, and its time grows with history |

An indexer starts a replay when its peers have not completed a stretch of the hole for a while. It believes nothing that they say about what they hold, so a liar can neither start a replay
nor put one off with a slice now and then. Executors wait for different times, so that one replay usually serves all.

`measure-index hole` has all four executors opt in, one after another, after two minutes at 15,000 transfers a second. The load goes on. Times run from the first restart.

| | Transfers in the hole | The replay began | One index was whole | All were | Replayed a second | Replays |
|---|---:|---:|---:|---:|---:|---:|
| Before one register | 1.7 million | 54 s | 71 s | 93 s | 99,000 | 1 |
| Again | 1.9 million | 58 s | 76 s | 103 s | 106,000 | 1 |
| With one register | 1.9 million | by 60 s | 96 s | 119 s | at most 54,000 | 1 |
| Again | 1.9 million | 53 s | 76 s | 105 s | 81,000 | 1 |

In the second run, no transfer took over 520 ms during the replay. The slowest took 1.65 s, when the first executor was restarted.

## Tests

2,750 chaos runs had no violation: 1,750 before there was one register, and 1,000 with it. They no longer excuse a feed that no indexer can serve. `IndexRepairTest` and `IndexerRecoveryTest` cut the power
during a replay and during a refill, with liars among the peers, and have a reader's one request outlast the loss of every indexer's disk.

## What is left

- **A replay starts at genesis, also after a restart.** At 50,000 to 100,000 transfers a second, each day of 120 million takes 20 to 40 minutes, and a year 5 to 10 days.
  That is computed, not measured. A ledger with years of history should keep old states to start from.
- **An indexer's whole disk grew by 285 to 296 bytes a transfer,** and that of an executor with no index by 161 to 173. About 100 of each are old checkpoints. Those are swept only
  once they are half of all large values, which with an index they will not become. So over days an indexer should differ from its peers by more than the index's own
  124 bytes. No run was long enough to see a sweep. Checkpoints in files of their own would end that.
- **A liar that alone has the entries can slow the mending,** to one stretch of 256 blocks in each wait of its peer, since that still counts as progress.
- The longest run made 5.9 million transfers, and every index fitted in the page cache. Nothing here ran at 31/60/13.

## Indexers and their holes in 0.5.0

An **indexer** is an executor that keeps the index from which these answers come.
With `index = "keep"` in its `node.toml`, it indexes each block that it runs, and [gets the rest by itself](../docs/statements.md#holes). The default is `"off"`.

Have at least f + 1 indexers, so that one is honest: 5 of 13. `node create` and `up` choose every third executor, or all four
of a small network. On a local network, change it with
`./granary node start execution:1 --index keep`.

Clients ask executors in turn, and pass over one that has no index, lies, or takes more than 0.6 s. With no indexer that has the entries, the call times out.
Readers cannot hold up blocks, but an indexer whose disk is too slow for the index falls behind. A full page costs an indexer 12 ms for a feed, and 30 to 50 ms for a statement.
A statement also scans about 26 MB for each year that its account lay idle before the period.

**The index costs about 125 bytes of disk for each transfer**, for good, and a tenth of the executor's processor time. `scripts/measure-index` repeats [the measurements](index-layout.md).

### Holes

An indexer that took a snapshot, lost its disk, or opted in late lacks the entries of the blocks that it did not index. A crash
leaves no hole. It goes on signing, and serves what it has. Meanwhile it fetches the
missing entries from other indexers, newest first, and checks them against each block's record. It regains about 70,000 transfers a second from one peer. It shows as `ready`, and
`index.missing_blocks` counts what it lacks. **Wait until that is 0 before you replace the next indexer's disk.**

**If no indexer has the entries, one rebuilds them**, since storage has every batch. It replays history on a second
ledger, and checks each block against its record. The replay yields to current blocks, so the node never counts as faulty.
The others then fetch from it. Any executor recovers older results that no peer serves in the same way, and is `refilling` meanwhile.

- Executor 0 begins once its peers are 45 s slower than a replay would be. Each later executor waits one turn longer, of 15 s to 20 minutes, so a short replay runs on one indexer only.
- A replay runs from the nearest [checkpoint](../docs/operations.md#closed-history) to the end of the hole, at 50,000 to 100,000 transfers a second: 20 to 40 minutes for each day of 120 million.
  A restart begins it again, but keeps the entries that it had rebuilt.
- Feeds and statements that need the hole wait meanwhile.
