# Orderers' and executors' closed history in files

## The problem

One bad sector discarded a node's whole database. Executors never reread their data, so damage lay hidden until one executor's refill made three others discard theirs within 6 s.
RocksDB also gets a file for each flush, and with a year's 300,000 some synced writes took 167 ms.

## The design

Closed rows move unchanged into sorted files, and the layer reads through a disk that looks in the database and then in the file. No reader of blocks, results, entries or keys had to change.

| Kind | One file has | Checked before its rows are deleted | Repair |
|---|---|---|---|
| `chain` | a volume's blocks and finalizations | hashes down from the next block | the lost heights become a gap |
| `results` | a volume's records, results and subtrees | the history tree, and each block's root | a gap, or else a replay |
| `entries` | a volume's slices and pages | each block's root | a hole, or else a replay |
| `keys` | 262,144 entries of one key log | the log's subtrees | the lost pages, from peers |
| `ids` | 2.3 hours of the id index | only against what was written | computed from the node's own results |
| `attestations` | the node's own, of a volume | only against what was written | none: the sound ones are kept |

| Option | Why not |
|---|---|
| A format and a reader for each kind | Six of each, and every server would have to choose between two sources |
| Copy a peer's file whole | Files differ between nodes, a liar's would be found out only at its end, and it needs new messages. Gaps already have verified, hedged fetching, and fetch only what was lost |
| RocksDB's own table files | The simulator could not run them |
| Let the heights say which files must exist | A wiped node has few of them, an idle volume has no entries, and a missing file of the id index would read as "never ran". So the database lists its files |
| Verify contents again in every scrub | Ten years of entries in a month is 340,000 a second, for ever. Contents are verified once, and then only checksums |
| File an orderer's volume only under a seal | Orderers see no seals. They file what has been final for a batch's lifetime and lies under no gap, and give up a whole file if a block in it loses |

Whatever a start reads stays in the database: the id window, the key window, a batch's lifetime of blocks, and the peaks of history at each volume's end. So no damaged file keeps a node from signing.

## Figures

These are single runs of real processes at 4/4/4, on a 32-core machine that other work kept overloaded, so times are rough.

A generated idle ledger had 385,000 volumes of one block: that many files on an orderer, and twice as many on an executor. It ran beside one of 1,000 volumes, without storage nodes.
Restarts were timed before `ready` came to wait for the listing of the files, so they show when the node works.

| | Orderer, young | Old | Executor, young | Old |
|---|--:|--:|--:|--:|
| Restart, median of three | 4.9 s | 4.4 s | 5.0 s | 5.3 s |
| Works after a wipe | 5.0 s | 4.7 s | 4.9 s | 5.8 s |
| Resident after a minute | 197 MB | 207 MB | 398 MB | 425 MB |
| Processor time by then | 8.9 s | 16.1 s | 11.7 s | 15.3 s |
| p99 of 60 to 150 syncs | 12 ms | 14 ms | 25 ms | 31 ms |

- With volumes of 16 blocks and 4,000 keyed transfers a second for six minutes, an indexer's background threads took 17 s of its 138 s of processor time, and an orderer's 1 s of 28.
- A ledger of 0.2.0 with 12,535 blocks converted its one closed volume, although one executor was killed twice and another had a zeroed sector in a blob file, which cost it no database.
  An executor's 303 MB became 150 MB of files and a database of 165 to 194 MB.

## Wrong guesses

- Filing was to merge new rows with whatever was sound in the older file. A refill added a few duplicate rows to a closed part of the id index, whose file was another incarnation's. The merge kept only the duplicates, and the
  executor signed the absence of a transfer that had settled. The test that rolls the files back apart from the database caught it. Now only a repair, which first computes the lost rows, may pass over damage.
- The block log took a gap whose lowest block did not match the one below as a fork, and halted. With files, the block below may simply be damaged too.
- A refill can outrun filing. Beside the files of a lost database that would fill a disk, so with under 8 GiB free it now waits for filing.

## Limits

- An indexer's rows by member and by account, and the key logs' subtrees, stay in the database and still grow with age.
- After its database is lost, a node takes its `chain` and `checkpoints` files back by itself. It fetches results, entries and keys again, and then keeps the old files if they match.
- While results are being repaired, that executor proves nothing older than them.
- A page of a key log that every executor has lost is not replayed.
- Damage that filing meets in the database costs only those blocks if it is in a large value. In a table file it still costs the database, since compaction would meet it too.
