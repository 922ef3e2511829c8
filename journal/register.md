# The register: memory, disk, snapshots and reads

Assets, holds and opened accounts come and go, and have no dense numbers, so the flat table cannot hold them. They need a map
that proves absence too, and that can be read as it was a few blocks ago, because seals trail the ledger and learners trail both.

## An immutable trie

The table winds itself back with undo records, in two ways (for reads and for learners). For a trie whose shape changes that
would be intricate. So a change makes a new trie that shares all but one path, and an earlier state is an earlier root. The
alternatives were reasoned about, not built.

Leaves keep a record's bytes and not its objects, and no hash; forks keep their hash as four bare words, computed when first
asked for. Measured with a million records, on one thread of a busy machine, so the times are only a guide:

| | |
|---|---:|
| Heap for an account with one key (101 bytes laid out) | 248 bytes |
| Heap for a hold (124) | 272 bytes |
| `Register.heapBytes` says | 249 and 272 |
| Replacing a record, 2,000 to a block | 4 µs, and 6 µs of hashing |
| What that leaves unshared with the state before | 750 bytes |
| A proof of one record, without its seal | 785 bytes |
| Building all from unsorted records, and hashing | 3 to 5 s |
| Proving, laying out and checking all, for a learner | 512 answers, 101 MB, 1.8 s |

So a transfer between two opened accounts spends about 20 µs here, which one between two rows does not. A ledger whose whole
traffic is in a register of that size cannot pass about 50,000 a second.

## Checkpoints are differences

The checkpointer keeps the register that it last stored, and a task compares that with the present one, skipping every subtree that
they share. So the rules keep no list of changes that could be wrong. Each record is one key on disk, written in the same atomic
write as the rest of the checkpoint. The table's packed deltas and sweep were not copied: they pay off at the table's rates, and
would need tombstones here. A checkpoint is also due once 32 MB of the stored register has been replaced, which bounds both the
write and the memory, since one transaction can change dozens of records.

## Snapshots that cannot be dragged out

The first idea was to ask for the largest subtree around a place that fits a budget. But a learner cannot check "largest". A liar
could answer each request with one record, truly proven, and each such answer would leave twenty more subtrees to ask for. Cutting
the trie at a fixed depth fails otherwise: members choose their accounts' numbers, so they can crowd one subtree.

Now the learner names a branch. The teacher sends all of it, or goes down into the *heavier* half until the rest fits in 256 KB. A
partial answer is then more than half full, which the learner checks, and its path names what is missing. The client reads the
whole register by the same rule, and one record is a branch of full depth.

Keeping old roots is not free: at 750 bytes a change, a block of 8,000 changes holds on to some megabytes, and the minute of
history that the table keeps would take gigabytes. So a teacher keeps only 64 MB of recent states, and beyond that the one state
that each learner is taking, which never costs more than a copy. Those share 128 MB. If a register is larger than that and is
replaced faster than a learner can fetch it, the snapshot fails and the learner replays the chain, as it does when no peer serves.

Tried once on a small network of real processes, on a busy machine, with 320,000 holds (324,045 records) and a trickle of transfers:
all four executors were killed at once and were ready 8 s later. One was then wiped, took 42 MB in nearly equal parts from the other three, and
was ready in 7 s. The holds expired after that, balances and holds added up as before, and `audit` found the same root as every executor.

## The client

A founding account is read from its row, and from the register only if the row says that it has moved. The two answers need not
share a seal: a move is for good, and the first read has raised the floor.

Watching somebody else's transaction could not go through the outbox. There the oldest unanswered parcel is the measure of which
nodes are failing, and a payment that nobody ever sends would be the oldest for five minutes. So the `Lookout` has its own list and
blames nobody for lateness, and shares the `Judge`. For the same reason a transaction whose time lies ahead waits outside the outbox.
It waits by the later of the two clocks: by the ledger's alone, a liar that showed a new client an old seal could hold back all its payments.

## What is not solved

Each member's records are bounded, but the sum of all those bounds is more than a small executor's heap. The id window gives way
as the register grows, and operators are told [what to allow](../docs/operations.md#sizing). A limit for the whole ledger would
have to be in genesis, because it decides outcomes.
