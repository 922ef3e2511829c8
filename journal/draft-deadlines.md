# Drafts with a deadline

## The problem

A transaction can run for five minutes, because executors remember ids only that long. Three people in three offices cannot sign in five minutes, and a draft
that is dated later cannot settle early. A draft should be valid for a working day, settle at most once, have a provable outcome, and be open to cancellation.

## Options

They were weighed on paper, and only the last was built.

| Option | Why not, or why |
|---|---|
| A longer id window | At 70,000 a second and 78 bytes an id, ten hours take 197 GB |
| One body that may also run before its id's window | An executor signs an absence once it holds the results of the id's window. It would need those of a day, after every snapshot too |
| A series of bodies that each release one hold | It needs no new rule, but somebody must place the hold first: a second signature, money, and a network when drafting. Only the releaser can call it off. And **a refusal is not final**: after `insufficient-funds` the hold is still there, so the trade could settle an hour after its parties had drafted another |
| A series with a claim on one payment key | A claim vouches for a log up to a time at most five minutes old, so it cannot be signed ahead |
| **A series with a ticket** | Chosen. One rule of four lines, and nothing changes in dispersal, the id window, watches or absences |

## Choices within it

- **The ticket is used whatever the operations do,** as a claim's first key is. That is why it is a part of the body, and not an operation that a refusal would undo.
- **It names parties, not keys.** Calling off is then an ordinary transaction of one of them, whose origin the ledger checks already. It works after a rekey. A party's member may act too, since it could freeze the account anyway, and that serves a signer whose key is offline.
- **Its name is the hash of all its fields,** so a stranger who adds itself as a party uses another ticket. Signers check that the ticket follows from the draft's own terms.
- **128 bodies, 285 s apart, reach 10 h 8 min.** The overlap leaves the chosen body 15 s at least. A whole day would need deeper signature trees in every verifier.
- **The use is forgotten at the deadline.** After that a client asks for up to 128 outcomes, which executors keep for ever. The cost is that `cancelled` then reads as `expired`.
- **Uses take the places of ended holds,** which only improve a refusal's wording. So an executor's heap does not grow, and a history without tickets has the same roots.
- **A deadline is asked for, and is not the default.** Programs rely on a draft's one id, on the hold names that follow from it, and on its `transaction`.

## What it costs

A plain transfer pays one byte while it waits in an executor, and a null check. A trade with a deadline has up to 224 bytes more for each signer's path, and 42 for the ticket and 8 for each party.
An account can be the origin of 200 such trades between their settling and their deadlines, unless its member signs too.
