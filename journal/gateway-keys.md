# The gateway on payment keys

The ledger gives each payment key one use. Four things that the gateway's callers rely on did not follow from that alone.
The options below were weighed on paper, and only the chosen ones were built.

## A mistake must leave the key free, and yet hide no payment

One replica may lack a key or a route that another has, so it would say `missing-signer` while the other's attempt is on its way.

| Option | Why not, or why |
|---|---|
| Look the key up, and then report the mistake | An attempt can run for five more minutes |
| Reject the key for good by a note | Callers are told to correct a request and keep its key |
| Give every payment a second key, which a mistake uses up | Every payment would weigh two units, and the log would double |
| **A chain of keys.** A mistake is a note under the present link, and the request's key moves on to the next | Chosen. A payment costs nothing more, and a mistake costs one block |

A request that was waiting when the note was written must not go on to the next link, or it would pay after its caller had heard of the mistake.
It answers `unanswered`. The chain is searched with doubling steps, since a caller may repeat a mistake for ever.
[B2217](bugs/B2217-a-held-try-pays-after-corrected.md) later showed that no note can stop a try that has not arrived yet. Mistakes now write none, and promise nothing of other tries.

## Accounts that are opened at once

A refusal uses its key, so two replicas that chose one number would have one caller refused for good. Numbers drawn from the key's hash never collide,
but have 16 digits and move the member's next number there. The chain solved this too: a refusal of a number that the gateway chose passes on.
It does not if another operation of the request names that number, because the retry would then pay the winner's account.

## A bulk is checked whole before its key is bound

A route's owner can decline only when it is asked to sign. So all transfers are signed in the attempt that writes the opening note, and are sent once that is saved.
That also reads the payers once, and not twice.

## Keys of 0.2.0

They are imported under keys of their own kind, because 0.2.0 filed one key under several spellings, and because one copy of a journal may have as expired
what another has paid. A key that no journal has is known only by 36 bits in its ids. With a million such traces, one new key in 69,000 would match by chance,
so a trace counts only if its payer is the request's. Its transactions are then fetched and compared with the request.

## Tokens

An unpacked or moved folder of 0.2.0 has new change times on all its marks, which 0.2.0 took for the revocation of every token. Taking that over would have ended
all tokens at every replica for good. The import trusts a copied mark if it is no older than the operator's, which 0.2.0 made anew after each restore.
