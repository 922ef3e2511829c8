# Returning a payment

## The problem

A payee could pay back only by another transfer. Nothing linked it to the payment, and two clerks could each pay it back. The link must be true, the returns must never
add up to more than the payment, and a plain transfer must leave no more state than before. Executors remember no payment, and their register is in memory and bounded.

The options were weighed on paper. Only the chosen ones were built, and none was timed.

## How the ledger knows the payment

| Option | Why not, or why |
|---|---|
| A record for every payment | 120 million a day, in memory |
| A reference by convention, and payment keys for the sum | Anybody can write that reference, and only the payee's own software would count |
| Every reader of a statement verifies the link | Each format and both clients would need a second proof for each return |
| Executors look it up on disk | One that took a snapshot lacks it, so they would differ |
| A path to a peak of the history's frontier | It needs no signature, but a peak lasts only until it merges: a few blocks for a fresh payment. No draft could carry one |
| **The entry's proof, with the executors' attestation** | Chosen. It is what a feed's page has already, and it lasts for the epoch |

The attestation's signatures are checked with the batch, in parallel and against keys that the operation names, as a claim's is. So a batch's verdict still depends on its bytes alone,
and a disperser is not blamed when an epoch ends between its check and its cut. The rules then compare the keys with the epoch's.
More than a third of the executors could thus prove a payment that never was, as they could any receipt. That moves only the money of an account that signs the return.

## How it remembers the sum

| Option | Why not, or why |
|---|---|
| A record for ever, up to a limit | A bank at its limit could never return anything again |
| A record for a fixed term | The same, for the length of the term |
| One Merkle root for each member, with a witness in each return | It has no limit. But a client needs all of the member's earlier returns, and two returns in one block spoil each other's witness |
| **The newest records, and a mark below which nothing can be returned** | Chosen. A recent payment can be returned, and forgetting is safe |

The mark is stored, since "the member is at its limit" would stop being true when a charter raised the limit. An account keeps a tenth of its member's records, so one customer pushes out only its own.
**Ten accounts that each return 1,000 payments do close all earlier payments to their member's accounts.** Those can still be paid back, without the link. The records take the places of ended holds, so the heap does not grow.

## The link

The ledger writes the payment's name at the start of the entry's reference, under a new kind of entry. A new field would have changed the entry's layout, the index's pages, the CSV's columns and the SQL table,
and lengthened every entry or made their parsing depend on the kind. The price is that a return's own text has 80 bytes.

A plain transfer pays three tests of its operation's type, on the workers that parse it. Nothing is added to its entries or to the register.
