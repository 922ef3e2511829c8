# Members and observers across epochs

## The problem

[The design](epochs-design.md) lets a charter admit, rekey and remove a member. But an account's member was its number's remainder by the count of members,
payment keys were derived from the client key, and only members could connect. The options were weighed on paper, and only the chosen ones were built.

## The payment secret

A payer with another secret finds all its old keys unused, and pays again.

| Option | Verdict |
|---|---|
| Use the file if it is there, and otherwise derive the secret from the present key | One folder that gets the new key without the file pays twice |
| Pin the secret's hash by a note in each log | A first payment takes one more block, and logs that exist have no note. Whoever writes first decides, and that may be a mistaken folder, or a thief with the leaked key |
| Put the hash into the charter that rekeys | The drafter could be wrong, and no signer could tell |
| **Verify the secret itself** | Chosen. It already was a signature by the member's first key on a fixed text, and genesis or a charter has that key for ever. Nothing is written or migrated, and the check needs no network |

`PaymentSecret` can be made only from that key or from a file that verifies, and every claim goes through a `Claimant` that holds its member's. The file also has the salts of 0.2.0's ids, so old journals can be imported after a rotation.
The key's holder could make a second valid signature, with another nonce. No mistake does that.

The price is that the secret never changes. A thief knows it for ever, though it can no longer read the logs. A member that loses the first key and the file cannot pay under keys again.
A new secret on request would have been the very mistake that this prevents.

## Account numbers

The design gives later members the numbers from 2⁵² on, and confines the founders below that. But 0.2.0 let founders open any number below 2⁵³, so such accounts may exist, and programs may draw numbers at random.
A block of 2⁴⁴ therefore changes hands only when its member is admitted, which takes 0.2% of the founders' numbers. The number decides only who may *open* an account. After that its record decides, also for its holds.
A founder can thus take numbers in a block before its member comes. That member then names a higher number once.

## Observers

| Option | Verdict |
|---|---|
| A member without a vote, reservation or accounts | It would have a lane, a book and key logs, so it could write, and it would use up one of 255 indices |
| A new kind of `Peer` | Every server of reads would need a second case |
| **A `ClientId` with a number above any member's** | Chosen. Quotas work unchanged. No rule of the ledger knows its key, and `LinkRule` drops whatever writes |

## Smaller choices

- A client need not find its own key in its directory. So a later member can start from genesis alone, and learns the charter that names it from the nodes.
- A missing key is 32 zero bytes, which is a point of small order. So a removed member has no lane, and the rules refuse it before they compare keys.
- A removed member keeps a reservation of 1 a second. The design has none, but all arithmetic on buckets assumes one.
- A retired client key is a stranger, and learns nothing, not even why. Commands mention that cause when no node answers.

## What the simulator found

Block 0 was rebuilt under the newest charter ([B970](bugs/B970-block-0-under-a-later-charter.md)). And a retired key was heard until its link had closed, in chaos seed 1007. Links now stop delivering at once.

## The executors' heap

Each new member or observer raises the bound on the heap, so at first every admission waited for a rolling restart of the executors. `-Xmx` now has room for eight more, about 1.7 GiB of address space that is not resident until it is used.
Room for all 255 would be over 40 GiB, which would take the meaning from the limit on a shared machine. `amend` asks each executor for its real limit, since two charters no longer tell who must restart.
