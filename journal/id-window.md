# The id window, and finding an id after it

## Problem

Exactly-once rests on remembering every id until its window closes. The starting design puts that at 12 million ids after
five minutes at 40,000 a second, in up to 1 GB. Members choose their ids, so they can try to make them collide, or put
them all in one millisecond. And an id that has closed must still be found, for ever, without a database write for each
transfer.

## In memory

| Option | Bytes an id | Why not |
|---|---|---|
| A `HashMap` of keys | about 200, by counting objects | 2.4 GB, and 60 million objects for the collector |
| Short fingerprints in place of keys | about 20 | a false match changes an outcome, and differently on each node |
| One flat table | about 64 | forgetting means sweeping it, and growing it needs twice the room |
| **Flat tables, one for each second of id time** | **63, measured** | |

Only the last was built. Forgetting is dropping a bucket, and the bucket comes from the id's own time, so an id that ran
early is kept as long as one that ran late. The bucket also fixes 32 bits of the id, which lets origin and id share two
words with nothing lost. Rows are appended to small pages, and only four-byte slots are copied when a table grows.

Each result has one row. One that used its id is keyed by origin and id. Any other (conflict, wrong key, unknown origin)
is keyed by its body's hash. Keying those by id too would let a stranger pile any number of bodies on one key.

Slots come from a hash with secret multipliers, drawn afresh at each start. It decides only where a row lies.
`LedgerModelTest` runs the ledger under random seeds against a model that never forgets, and wants the same roots.

Measured on one thread's CPU time, on a machine that was heavily loaded by other work: 2 million accounts, 3,600 blocks of
3,333 transfers, payers and payees drawn roughly as Zipf 1.0.

| | |
|---|---|
| Heap for 11,998,800 ids | 752 MB |
| Heap for the accounts, their tree and the opening accounts | 463 MB |
| Judging and applying a transfer, the window and two entry hashes included | 1.6 µs |
| Ending a block (both trees, and the undo record), for each transfer | 5.0 µs |

We expected the window's cache misses to be the main cost, and rehashing to take about 3 µs. Ending the block is three
quarters of the total. At 40,000 a second the one thread is about a quarter busy, and the trees are what to look at first.

## On disk

The window is never stored. A restart rebuilds it from the stored results, so the two cannot disagree.

A result takes 57 bytes, in one value for each block. The index adds 12: four of fingerprint and eight of place, packed
into one run for each bin and checkpoint. A hit is only a hint, and is checked against the stored result.

We first meant to write each bucket out, sorted, as it was dropped. But a node that fills in old results goes backwards
through history, and would have needed a second window to know when a bucket was whole. Runs made from any consecutive
blocks serve both cases, and may be repeated without harm. Cutting each second 64 ways by a secret hash then leaves about
7 KB to read for a lookup at peak load, so the runs need no sorting.

An id leaves memory only when the checkpoint that indexed it is durable. So it is always in one place or the other, and
an absence is never signed about an id that is in neither.

## The heap follows from genesis

At first each executor paced the ledger by its own heap: it held blocks back, and then told storage to stop
([the attack review](bugs/attack-review.md)). That acts on batches before they are certified, and a liar can certify first and
release later. On that protocol, in the simulator with a window of 30 s and a pace that should have kept it under 10,500 ids, two
dispersers certified 80 batches in 20 s, told nobody, and then released them. The window reached **80,000 ids**. Blocks are final, so a
real executor would have died again at each restart.

So the bound is now a rule of the chain. Voters refuse a block that overdraws `BlockBudget`, a result takes at least one unit of weight,
and `HeapRequirement` adds up what follows. The pacing and the executors' trading of limits are gone. `HoardTest` runs the same attack,
also with a leader that ignores the budget. With a capacity of 200 a second the window reaches 20,012 ids, where the heap is
sized for 61,077, and honest members are answered throughout.

Ids stay for longer than the window of 300 s: up to 5 s more for one that ran early, 1 s for its bucket, and then until a checkpoint has
indexed them. That last part is bounded by count and not by time, because no block starts while four checkpoints' worth of results
wait behind the one that is being written. For the standard genesis the sum is 23.0 million.

Measured by `HeapCost` after a full collection, with an executor's collector and 21 million ids:

| | Bytes each | Allowed |
|---|---:|---:|
| A founding account's id, spread evenly | 64 | |
| An opened account's id, spread evenly, or all in one second | 72 | |
| The same, with each table just doubled | 77 | |
| The same, with each table's slots just over half a region or a whole one | 89 | 90 |
| A founding account, with its tree and its opening | 211 | 220 |
| An account with eight keys and the longest asset code | 506 | 512 |

We had reckoned with 64 for an id, which is right only for honest members. The working memory, 1,024 MiB and 8 for each member, is a sum
of the bounds in the code and was not measured. Neither was the collector's quarter.

The register at every member's limit is now the largest part, and an honest ledger uses little of it. We count it all the same: an
operator who is told to watch a gauge has no bound. So the alert on the register's size is gone too. On a shared machine the heap still starts at what an honest peak fills.

## Limits

A member who puts a whole window's ids into one second makes one large table, whose doubling pauses the executor, and bins
of about 2 MB. Both are bounded, and neither was measured. Stored results and their index are never pruned: 69 bytes a
transfer is about 8 GB for the 120 million transfers of a day.

## The heap of release 0.3.0, part by part

A replay needs the ids, keys, accounts and holds a second time, 1 MiB for each member, and 160 MiB more.

| Part | Bytes each | Bounded by | 45 members, 2 million accounts, 70,000 a second |
|---|---:|---|---:|
| Ids | 90 | the capacity over 306 s, the reservations' depth, and 1.5 million that are not yet indexed | 1,977 MiB |
| Payment keys | 24, and their table | the capacity over 300 s, and the reservations' depth | 547 MiB |
| Accounts | 524 | each member's limit, by default 100,000 | 2,249 MiB |
| Holds | 640 | twice each member's limit, by default 20,000 | 1,099 MiB |
| The file of founding accounts | 52, and 32 for each further key | genesis | 99 MiB |
| Working memory | | 1,088 MiB, and 8 for each member | 1,448 MiB |
| The block log | | the sizes of frames and queues | 256 MiB |
| The garbage collector | | a quarter of the rest | 1,919 MiB |
| One ledger | | | 9,594 MiB |
| Uses of keys that wait for the disk | 208 | 1.5 million, and the collector's quarter | 366 MiB |
| Snapshots that peers are downloading | 1 | each record, for each other executor; and 96 MiB, and the collector's quarter | 211 MiB |
| **The heap,** with room for a replay | | | **17,768 MiB** |
