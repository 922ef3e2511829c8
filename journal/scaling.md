# A year of history, and a thousand nodes

This is arithmetic, not measurement. Its inputs come from [the day of history](figures-under-faults.md#a-day-of-history), and
nothing here has been run at these sizes.

**It describes the design before there were lanes.** A block now has one certificate for all its batches, and there are 90 batches a second, not 40.
[Four minutes, scaled to a day,](figures-under-faults.md#a-days-disk) give 854 GB in all layers together, where the old design gave 875: orderers keep less, and the others more.
The cost of repair grows with the number of batches, so expect the first of the limits below to be about twice as bad.

**In short:** a year fits on ordinary disks and does not slow a transfer. What breaks first is *recovery*: replacing a
storage node takes ten days, and an orderer two days. A thousand nodes are refused outright, and at 765 the certificates
would swamp the ordering layer.

## A day

A real day has 120 million transfers, but also 864,000 blocks and 3.5 million batches, because those come at fixed intervals
whatever the load. At the day's mean of 1,400 transfers a second a batch is only 17 kB, so costs for each batch matter
as much as costs for each byte.

| One node | For each transfer | For each batch or block | A day | A year | The layer, a year |
|---|---:|---:|---:|---:|---:|
| Storage | 25 B | about 300 B a batch | 4.1 GB | 1.5 TB | 90 TB |
| Ordering | nothing | 12.6 kB a block | 10.9 GB | 4.0 TB | 123 TB |
| Execution | 69 B | about 400 B a block | 8.6 GB | 3.1 TB | 41 TB |

Twelve minutes at the mean rate, scaled to a day, filled 4.4, 11.4 and 17 GB; half of the last was old checkpoints.

So 22 TB of transactions a year occupy 254 TB in all. **The layer that holds no transaction holds the most**: each
orderer keeps 41 signatures for every batch, for ever. An executor also needs room for its checkpoints. Since that run they have [files of their own](one-register.md), which are deleted
as they age. [Sizing](../docs/operations.md#sizing) says what to allow.

## A year

These do not grow with history:

- **A transfer's cost.** It touches the accounts, the last five minutes' ids and the newest files. A proof of an old
  receipt grows by one hash each time the chain doubles, to 29.
- **Memory**, nearly. Heaps are fixed, and the database's indexes and filters share a cache of fixed size. Its list of
  files does grow, and an orderer's memory had not levelled off after an hour.
- **Returning to work.** A wiped executor needs the accounts and the id window before it signs, and a wiped orderer the
  last 30 s of blocks before it votes.

These do, in the order in which they would hurt:

| | Measured | After a year |
|---|---|---|
| 1. A wiped storage node repairs its pieces | about 1,500 thin batches a second | **ten days**, signing nothing until it has the pieces that it signed for |
| 2. A wiped orderer syncs the chain | 8.2 minutes for a day's chain | **50 hours**, voting meanwhile but counted as faulty |
| 3. `audit` starts from genesis | about 100,000 transfers a second on thin batches | five days |
| 4. Scrubbing finds rot | by its set pace, 2 hours for a day's pieces and 10 for its blocks | a month, and five months |
| 5. The database's files, in one folder | 720 for 3.8 GB of pieces | 300,000 on a storage node, and more on an orderer |
| 6. A wiped executor fetches old results | about a minute for a day | 6 hours, or more in thin blocks |

The first two are the danger. A node counts against its layer's third until it is whole, and one bad checksum makes a node discard its
whole disk. If each disk is lost once in three years, ten days for each repair keep 0.5 storage nodes of 60 in repair on
average, which is safe. But replacing all the machines one after another would take over a year, and a common cause
that took ten at once would share one pace among them for weeks. Half an hour is enough only for
a ledger that is about a day old.

What would help, none of it built:

- **Seal old history into large objects.** Code each past hour again as a few large batches, under one certificate.
  Repair then costs bytes and not messages, and the orderers can drop the old certificates: nine tenths of their disk.
- **Repair only the damaged range**, and not the whole disk.
- **Let a repairing node ask for a range of pieces**, and raise its pace on a network that has room. At 64 MB/s a year's 22 TB
  take four days even in large batches, because one piece costs reading twenty.
- **Start an audit from a sealed state** that an earlier audit reached.

## A thousand nodes

In today's proportions that is 298 orderers, 577 storage nodes and 125 executors.

**It would not start.** A committee has at most 255 seats, because the erasure code works in GF(2⁸). Suppose a wider code:

| At ten blocks and forty batches a second | 31/60/13 | 298/577/125 |
|---|---:|---:|
| Signatures in an availability certificate | 41 | 386 |
| A block | 11 kB | 102 kB |
| **A leader sends, for one block** | 0.33 MB | **30 MB** |
| **A disperser sends in certificates alone** | 1.2 MB/s | **108 MB/s** |
| An orderer's disk, a day | 10.9 GB | 100 GB |
| Certificate signatures that each orderer and executor checks, a second | 1,640 | 15,400 |
| A piece of a mean batch, and what is kept with it | 870 + 300 B | 90 + 430 B |
| Pieces that each executor takes in, a second | 800 | 7,700 |
| Multiplications to code one byte | 40 | 384 |
| Signatures that a client checks for a seal | 26 | 241 |
| Links of one node, clients aside | 103 | 999 |
| Messages to repair one day | 69 million | 670 million |

**Certificates break first.** Their size and their audience both grow with the committees, so their traffic grows with
the square. A leader on a gigabit link would need a quarter of a second to send a block that is due every tenth, and a
disperser's link would be full before it sent a single piece. Next comes coding, which every executor repeats for every
batch at ten times the cost. Checking signatures is no obstacle: about a tenth of a core.

Aggregate signatures would make a certificate about 250 bytes at any size. They [lose at 104
nodes](certificate-signatures.md), and would be a necessity well before 1,000. A longer interval between blocks divides the fixed
costs, at the price of latency.

**More nodes buy no speed.** Every executor runs every transfer, and every storage node takes part in every batch. They buy
tolerance of more faults, and that counts by owner: 45 members cannot make more than 45 independent seats in a layer. A
thousand *machines* are better spent on one node each, on clients, and on auditors.

## The sizes of that design

The table is for one node at the peak of 40,000 transfers a second, with a signature each and 500 bytes, as [measured on separate machines](before-the-lanes.md#on-separate-machines)
with Zen 5 processors, before there were lanes and ticks. A day is 120 million transfers spread over 24 hours.

| | Cores | Memory | Sends | Receives | Disk |
|---|---:|---:|---:|---:|---|
| Ordering | 0.13 | 250 MB | 0.5 MB/s | under 1 MB/s | by time under load, not by transfers: **11 GB a day** |
| Storage | 0.1 | 430 MB | 4.5 MB/s | 1 MB/s | 25.4 bytes a transfer, and more in thin batches: **4.4 GB a day** |
| Storage, as a disperser | 0.5 | 430 MB | 24 MB/s | 6 MB/s | the same |
| Execution | 0.8 | 8 GB, of 24 offered | 1 to 3 MB/s | 21 MB/s | 69 bytes a transfer for good: **8.6 GB a day**. Checkpoints take up to about three times the register's size, and are deleted as they age; allow 25 |
| Execution, [keeping the index](../docs/statements.md#indexers) (measured on one machine) | a tenth more | the same, and up to twice that during a replay | | | 125 bytes a transfer more: **15 GB a day**. Its checkpoints are deleted in the same way; allow 45 in all |

Only the storage nodes that genesis names ever disperse, and a member's client does so when it [leaves the shortcut](../docs/operations.md#members-off-the-shortcut). Storage's and execution's bytes grow with the rate: at 120,000 a second an executor
receives 62 MB/s, and a disperser sends about 70. History is never deleted, so the disks grow for good. The ordering and storage nodes
ran with `shared_machine = true`; alone they may take a heap of 1 GB. On a shared machine the limits are 512 MiB for an orderer and 384 for a storage node,
which is [what Byzantine peers can make them hold](all-bounds.md#what-was-wrong). The table was measured with limits of 208, and uncollected garbage eventually fills whatever heap is allowed. A storage node that is repairing its pieces reads up to 64 MB/s more.
