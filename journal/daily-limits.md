# Tokens' rights and daily limits

## The problem

Tried as a bank would, the least token that could open an account could also issue a billion dollars. And a ceiling bounded one request, so a stolen token could empty its accounts in a loop.
A gateway keeps no state that matters, and may have replicas or be restored, so it cannot hold a day's total.

## Rights

The four levels became a set. A request's class names the right that admits it, and a switch without a default names each operation's right, so neither a new class nor a new operation compiles without one.

- Rekeying is a right of its own, and cannot go with a limit: the holder would give the account its own key, and pay without the gateway.
- Every right includes reading. A payer that cannot ask what became of its key cannot retry safely, and `--accounts` already narrows what it sees.
- A new token's file has `rights` where the old has `may`. So an older gateway refuses the token, where it would otherwise ignore the daily limit.

## Who counts

| Option | Verdict |
|---|---|
| Each gateway counts on its disk | A restore resets it, and *n* replicas give *n* times the limit. Not built |
| Gateways add up amounts that the key log records | Two that read the same log both find room. Making them take turns through a key allows one payment a block. Not built |
| An account for each token, in an asset that stands for allowance | It needs no new rule, but somebody must refill it at midnight, and every payment makes two more entries. Not built |
| The ledger stores each limit | Making a token would need the ledger. The member signs each claim anyway, so it gains nothing. Not built |
| **The claim names a counter, an amount and a limit** | Chosen. The charge is part of the transaction, so a refusal undoes it, and the key rules out a second |

The limit binds the token's holder, and not the member: whoever has the member's key can leave the charge out.

## The counters

They are records of the register, so snapshots, checkpoints, replay, audit and proofs needed no new code.
A record for each counter would need a count for each member and a sweep, or tokens that have been replaced would use up the places for ever.
Instead a member has 256 groups of 32, and a group's first charge of a day empties it. That is at most 135 kB of leaves for a member.
Names are hashes, so with 3,000 counters in one day a group overflows on about one day in 15,000, by the Poisson distribution. The 33rd is then refused.

The day is UTC's. A window that slides would need each payment's time, and a time zone would put its rules into every executor. So a thief can take one limit just before midnight and another just after.

A claim's count of charges shares a byte with its count of keys. A claim without charges therefore has the same bytes as before, and each charge adds 24.

## Signatures that leave the gateway

A draft or a routed payment is written and sent by somebody else. A body has one claim, and the gateway cannot add one without voiding the other signatures.
So it sends a note with the charges, and gives the signature once that has settled.

Naming the note's key after the body would have made a refusal final, even on the next day. That name is its guard instead, which only a note that settles uses.

A payer's bank signs a new body for each attempt, and any of its customers can have a payment refused. Either would use up a route's limit with nothing paid.
So the owner's gateway watches what it has signed, and gives back what is proven refused or expired, by a negative charge that cannot run after that day.
It remembers that only in memory: a crash leaves too much counted, and never too little.

A payer used to ask for a route's signatures one after another. With a note for each, the largest bulk would have waited for 79 blocks, so it now asks for eight at once.
A routed bulk of 4,000 then took 4.2 s, in one run on 4/4/4 on a loaded machine. The old way was not timed.

A draft is not given back. It can stay valid for hours, or be dated far ahead, and a watch for so long would be state that a restore loses.
So signatures that were collected over several days can all run on one, but never exceed those days' limits together.
