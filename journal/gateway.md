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

A journal that is missing or damaged stops the gateway. One that was rolled back together with its token cannot be
noticed locally, and nothing that we thought of changes that short of writing keys into the ledger, where every member
would read them. [The manual](../docs/gateway.md#a-lost-journal) says so.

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

Signing needs the payer's asset and keys. The asset never changes and the keys seldom do, so payers are remembered, and
each request renews the 256 stalest of its own. One rule thus gives a single transfer, or a payroll, present keys, and
gives a huge bulk a bounded cost. A stale key costs a refusal and is then forgotten. Payees are not read at all: the
ledger refuses a bad one with a receipt.

## Measured

`./granary up && scripts/gateway-load`, on one machine of 32 cores: requests of 2,000 transfers, 6 at once, from a
freshly started gateway. Payers are drawn at random and have a key each, so few signatures are shared.

| Network | Payers | Machine | Transfers | A second | Wrong balances |
|---|---|---|---|---|---|
| 4/4/4 | 10,000 | alone, but for idle networks | 300,000 | 28,253 | 0 of 10,000 |
| 31/60/13 | 10,000 | busy | 200,000 | 17,711 | 0 of 10,000 |
| 4/4/4, with `--kill 5` (5 kills) | 10,000 | busy | 200,000 | 4,013 | 0 of 10,000 |
| 31/60/13 | 1,000,000 | overloaded (load average over 100) | 100,000 | 4,375 | not checked |

Each is one run, and the first two last only 11 s. The last is the worst case, in which nearly every transfer needs a
verified read of a payer never seen before, and it **missed 5,000** on that machine. Reading founding accounts by ranges
would be the next thing to try. A repeat with the machine alone, of 150,000 transfers, was stopped after 110 s with no result; the
script reads every balance that it touches, before and after.

In the first run the gateway used 85 s of processor time, its start and 20,000 balance reads included, and 490 MB. Of
the 92 processor seconds that the network's 13 processes took for `up` on two cores, the gateway's were 7.
