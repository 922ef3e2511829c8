# Payment keys: what a payer must know

## The problem

In 0.2 the ledger knew only ids, for five minutes. That a caller's key had paid was known to one payer's journal, which asserted *I know
all that I have signed*. A second gateway or a restore makes that false. One key sent to two gateways paid twice, and so did a named run from a
second folder. Noticing restores took about 3,400 lines, had 58 bugs, and stopped payments for 305 s after every reboot, and for ever in a
container that was started anew for each job.

## Options

| Option | Why not, or why |
|---|---|
| More detectors of restores | None can see a second replica, or a snapshot of memory. B85, B86 and B169 were argued to have no fix of this kind |
| A database that the replicas share | It moves the problem to that database's restores, and adds a service that every member must run |
| Derive the id from the key | An id lives five minutes, so the next day's retry would pay again |
| An index of all keys on every executor | Measured on a prototype: 6 to 10 µs a key at 60 million keys, and 2.2 TB a year on each executor, which it must have before it attests |
| **A window on the executors, and a log for each member** | Chosen. 0.3 to 0.4 µs a key on the prototype, and five minutes of keys in memory. The price is that a payer with no cache reads its member's log first |

The payer now asserts *I know every key that was used through ledger time T*. No restore and no sibling can make that false.
[The key log](key-log.md) has the executors' side, and [`spec/keys.pml`](../testing/spec/keys.pml) the model.

## Where the build left the first sketch

- **A claim uses its first key whatever the outcome.** The sketch let `wrong-key`, `unknown-origin` and `conflict` leave the key free, since a
  stranger can cause those. But the member's signature on the claim covers the whole body, so a stranger cannot make a variant. Under the sketch a
  caller's own id that conflicts would have been signed again for ever, or needed a note of its own. One rule replaced both cases.
- **A log's record names its transaction.** That doubles a record, to about 110 bytes. In return a bulk's or a file's retry is answered from the cache alone,
  and a payer stores neither transactions nor answers. The old journal took 700 bytes a transfer.
- **Results and receipts did not change.** The sketch put claims in the results' leaves, so that state sync could rebuild the window. The logs'
  tails serve for that, by the pages that payers read anyway.
- **A retry signs again.** Keeping the first attempt would save a signature and one `key-taken`, and would be state to get wrong.
- **The secret is derived from the member's key, with no file.** A file, and a note that pins it, are needed only once that key can be rotated.
- **The floor after a start comes from the executors' logs.** The journal's synced floor needed the detectors. Waiting for a seal that is dated after the start trusts the clock, and took 5 s.
  A note that is signed at the start needs no clock, and was built first, but it writes to the ledger for a read. With [the echo](echo.md), a saved block is in nine logs, so the highest proven tip
  of any nine is a floor, after one round trip. The same call makes a look-up reflect every replica's answers, and keeps B197 fixed for commands.

## The cache

It is RocksDB with no write-ahead log. All its state is then in checksummed tables, and any crash or copy leaves a prefix of the writes, so the
checks for gaps in a log that the nodes' store needs do not arise. A kill loses at most a few memtables, which are read again.

The one way to pay twice is a cursor that is paired with a store that lacks a record. A first draft swapped a rebuilt store in under the same
object, so a look-up could read the old cursor and the new, empty store. Now a view holds one store and its cursor, and a failed store is never used again.
`PaymentKeysTest` deletes, cuts and flips a bit in each file.

## What payers see

These are all the runs behind [the summary](figures-of-0.2.0.md#what-payment-keys-and-the-echo-cost), on 4/4/4 and 32 AMD EPYC cores with only AVX2. The commits ran by turns.
Every payment settled, and every balance was right.

| | 9fc37213 | aea826ea |
|---|---|---|
| One caller, about 105 payments a run: median, ms | 114, 115, 116 | 118, 123, 118 |
| Its p99 | 166, 166, 169 | 170, 175, 172 |
| 256 callers: payments a second | 821, 921, 822 | 973, 878, 942 |
| Their p99, ms | 483, 393, 492 | 363, 397, 360 |
| Bulks of 100 from 8 callers: payments a second | 3,578, 3,515, 3,549 | 1,904, 1,867, 1,911 |
| A bulk's median, ms | 201, 203, 201 | 400, 401, 399 |
| `pay` of one row, s | 4.88, 4.68, 4.59 | 3.57, 3.97, 3.06 |
| `pay` of 100,000 rows | 8.83, 8.65, 8.38 | 13.91, 13.32, 11.58 |
| `balance` | 2.29, 2.21, 2.19 | 2.47, 2.51, 2.36 |

A single payment was to wait no longer than before, and waits 3 ms longer. These runs cannot tell the keys' share from the echo's, which is [about that much](echo.md#on-one-machine).
A bulk goes to the ledger twice, first to bind its key, so callers that wait for each answer get half as much through. The slower large `pay` and `balance` were not profiled.

| `bench` at 15,000 a second, aea826ea | Plain | `--keyed` |
|---|---|---|
| Median, ms | 194, 196, 191 | 204, 204, 203 |
| Worst p99 | 258, 257, 255 | 275, 274, 275 |
| Cores of the four executors | 3.10, 3.18, 2.93 | 4.08, 4.14, 3.99 |
| Cores of the clients | 2.20, 2.36, 2.17 | 3.21, 3.17, 3.22 |

That is about 16 µs more of an executor for each transfer, after only 10 s of warm-up. It includes the claim's signature, the disk and serving 45 logs, so it does not test [the target of 1 µs](key-log.md#what-a-key-costs).

## The upgrade

The sketch imported each journal, searched the ledger above that journal's floor in case it was stale, and then had the operator declare that all
folders were imported. A forgotten folder would then have paid twice. But every id of 0.2 carries a short fingerprint of its key under the member's
secret, so one search of the whole ledger finds every key that ran, with no journal at all. The upgrade now always does that, and needs nobody's word. It costs one
reading of all feeds for each member.

The import sends nothing again. It waits until all old transactions have run or expired, and so never moves money.
