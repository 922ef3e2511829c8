# The gateway: paying once, and reading fresh, across its own death

## Never paying twice

The ledger runs a transaction at most once, so a retry is safe exactly when it sends the same transaction. The question
was where "the same" comes from after a kill. None of these was built but the last; they were judged by argument.

| Option | Why not, or why |
|---|---|
| Derive the id from the Idempotency-Key | An id holds its time, and a key such as `invoice-1042` has none. Taking the time from a key that happens to be a UUIDv7 would expire every payment whose key was made when the invoice was |
| A log file, with an index in memory and a retention period | At 5,000 a second the index cannot be kept for long, and a retry that comes after the period pays twice |
| The nodes' own store (RocksDB, group commit, the mark of what was synced), for ever | Chosen. Torn tails, lost syncs, damage and a second process were solved and tested there already |

The first option survives as the optional `id` field, with which a caller needs no journal at all.

A bulk is one record, so it is on file whole or not at all, and costs two syncs: one before sending and one before
answering. Final answers are filed too, so an old retry does not depend on what executors still keep. A seal is stored
once for all the receipts of a block. Measured: 203 MiB for 300,000 transfers, or about 700 bytes each.

Everything that depends on the clock or the ledger is checked only the first time that a key is seen. Otherwise a retry
could get "the gateway does not hold that key" for a payment that had run before the account was rekeyed.

An expired transaction could safely be signed again, since its absence is proven. We do not, because a key would then
have two outcomes, and a payment could go out hours after its caller last wanted it.

A journal that is missing or damaged stops the gateway. We first thought that one which was rolled back could not be
noticed short of writing keys into the ledger, where every member would read them. That was wrong: an id has room for a
secret fingerprint of its key. [B10](bugs/B10-restored-gateway-journal.md) has the design.

## Unknown is 202

A 504 invites a caller to mark the payment failed and make a new one. A 202 invites a careless caller to mark it paid.
The first loses money and the second is found at reconciliation, so it is 202, and only 200 means final.

## The floor

The floor could be found again at start by asking a quorum of executors, but then a restart during an outage could not
read, and a third of them could push it out of reach unless each claim were proven. It is synced instead, in the same
write as the answers. A read pays for a sync only when it is the first to see a new height.

A caller's `?floor=` is not verified, so it never raises the shared floor: one request could otherwise stop all reads
for good. That read is repeated until the ledger gets there, or the caller's wait ends.

## Payers

Signing needs the payer's asset and keys. The asset never changes and the keys seldom do, so accounts are remembered, and
each request renews the 256 stalest of its own payers. One rule thus gives a single transfer, or a payroll, present keys, and
gives a huge bulk a bounded cost. A stale key costs a refusal and is then forgotten. A payer is turned away for its keys only
after they have been read anew. Payees are not read at all: the ledger refuses a bad one with a receipt.

## A million different payers

The target, which was given, is 15,000 transfers a second from a million different accounts. All other figures here were measured.

**The problem.** The gateway managed 4,569 a second. Each request read its own payers, and read a range of 1,024 neighbours
only if twelve of them lay in it. But 2,000 payers drawn from a million lie two to a range, so every transfer cost a verified
read. A client checks one reply at a time, with two hand-overs between threads for each. In the profile no thread was busy, and the gateway used 2.5 cores. In the
few thread dumps that we got, half the requests were waiting for those reads. (The JVM, Temurin 25.0.3, crashed inside
`jcmd Thread.dump_to_file` while virtual threads were running. Do not use that command on a gateway that matters.)

| Option | Result |
|---|---|
| Count the single reads of each range across requests, and keep every account that a range shows | Chosen. A million accounts cost about 977 ranges and a dozen single reads for each, within the first seconds. Feeds use the same cache for their accounts' assets |
| Keep each payer's signers too, as before | Dropped, since the neighbours' would have to be made for nothing. An account is kept as its encoded keys, in about 150 bytes by our count; a million took less than 180 MB of the old generation |
| Read the whole register at start | Not built. Every gateway would pay for all members' accounts at every start, and an account opened later would still need the other way |
| Let a client check several replies at once | Not built. The executors would still prove 15,000 paths a second on the thread that applies blocks |

`scripts/gateway-load --million` starts a 4/4/4 network with a million accounts and a key for each, and has each account pay once, in random
order. The time runs from the first request to a fresh gateway until the last answer. It then compares all two million entries in the
members' feeds with the requests and the answers. `--million full` does the same at 31/60/13, which we have not run.

Each row is one run on a machine of 32 cores that other work kept busy, at a load average of 35 to 80 unless it says otherwise. No entry or balance was wrong in any run that was checked.

| Gateway | Run | Transfers | A second | A request: median, most |
|---|---|---|---|---|
| Before | 6 requests of 2,000 at once | 150,000 | 4,569 | 2.2 s, 6.3 s |
| After | The same, from a cold start; not checked | 400,000 | 11,245 | 0.73 s, 8.4 s |
| After | `--million` | 1,000,000 | **15,730** | 0.66 s, 5.4 s |
| After | `--million` again, at a load average of 10 to 32 | 1,000,000 | **19,737** | 0.55 s, 3.8 s |
| After | The same, with the accounts already known | 1,000,000 | 19,050 | 0.62 s, 0.95 s |
| After | `--million --callers 8 --size 4000` | 1,000,000 | 18,251 | 1.35 s, 8.2 s |
| After | `--million --signing shared`, as a ceremony's members sign | 1,000,000 | 18,695 | 0.53 s, 6.1 s |
| After | 10,000 payers | 300,000 | 19,334 | 0.51 s, 2.8 s |
| After | 10,000 payers, `--kill 5` (2 kills) | 200,000 | 9,687 | 0.54 s, 7.3 s |

The first requests after a start take several seconds, which is why the shorter run misses the target. Half of the gateway's Java samples are
now the demonstration wallet deriving a public key for each payer, which a member's wallet does not do. Yet very different runs all end near
19,000, so the next limit is probably not the gateway's processors. We have not found it.

## Measured earlier

These runs are from before the lanes and the one register. `./granary up && scripts/gateway-load`, on one machine of 32 cores: requests of 2,000 transfers, 6 at once, from a
freshly started gateway. Payers are drawn at random and have a key each, so few signatures are shared.

| Network | Payers | Machine | Transfers | A second | Wrong balances |
|---|---|---|---|---|---|
| 4/4/4 | 10,000 | alone, but for idle networks | 300,000 | 28,253 | 0 of 10,000 |
| 31/60/13 | 10,000 | busy | 200,000 | 17,711 | 0 of 10,000 |
| 4/4/4, with `--kill 5` (5 kills) | 10,000 | busy | 200,000 | 4,013 | 0 of 10,000 |
| 31/60/13 | 1,000,000 | overloaded (load average over 100) | 100,000 | 4,375 | not checked |

Each is one run, and the first two last only 11 s. The last is the worst case, in which nearly every transfer needs a
verified read of a payer never seen before, and it **missed 5,000** on that machine.

In the first run the gateway used 85 s of processor time, its start and 20,000 balance reads included, and 490 MB. Of
the 92 processor seconds that the network's 13 processes took for `up` on two cores, the gateway's were 7.
