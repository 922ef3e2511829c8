# Tokens' rights and daily limits

## The problem

Tried as a bank would, the least token that could open an account could also issue a billion dollars. And a ceiling bounded one request, so a stolen token could empty its accounts in a loop.
A gateway keeps no state that matters, and may have replicas or be restored, so it cannot hold a day's total.

## Rights

The four levels became a set. A request's class names the right that admits it, and a switch without a default names each operation's right, so neither a new class nor a new operation compiles without one.

- Rekeying is a right of its own, and cannot go with a limit: the holder would give the account its own key, and pay without the gateway.
- Every right includes reading. A payer that cannot ask what became of its key cannot retry safely, and `--accounts` already narrows what it sees.
- A new token's file has `rights` where the old has `may`. So an older gateway refuses the token, where it would otherwise ignore the daily limit.

A token that signs used to have no limit unless its maker thought of one. `token create` now wants one of `--accounts`, `--ceiling`, `--daily` and `--expires`, or else `--unlimited`.
Demanding all of them would have broken the guides' own commands, and a token that opens or freezes accounts can have only the last. Stored tokens are read as before.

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
Instead a member has 256 groups of 32, and a charge drops its group's counters whose days are long over. That is at most 200 kB of leaves for a member.
Names are hashes, so with 3,000 counters in use a group overflows on about one day in 15,000, by the Poisson distribution. The 33rd is then refused.

A claim's count of charges shares a byte with its count of keys. A claim without charges therefore has the same bytes as before, and each charge adds 40.

## The time zone

At first the day was UTC's. It ended at 19:00 at a Kansas elevator, in the middle of a harvest evening, so a token had two allowances in one working day.
A zone's rules must stay out of the executors: two JVMs with different databases would sign different roots. The gateway therefore reckons the day, and the ledger must cope with gateways that reckon it differently.

| A charge names | Verdict |
|---|---|
| Nothing, and the window slides | It needs each payment's time. Not built |
| The zone's offset | When summer time ends, the day that began under the old offset ends at 23:00, and the next charge opens a day of one hour. Not built |
| The day's number, as part of the counter's name | It needs no new rule, but two replicas that disagree use two counters. Not built |
| The day's end | Two replicas whose midnights are an hour apart each start the counter afresh, every day. Not built |
| The day's end, with a least length between two ends | It bounds the sum over many days, but one calendar day can still get two allowances. Not built |
| **The day's beginning and end** | Chosen. Days that overlap share one total, whoever reckoned them |

The rule knows nothing of 24 hours, so days of 23 and 25 need no case of their own. It errs in one direction only: while replicas disagree, two days can share one allowance.
A refused charge does not prolong a counter, so a token that has run out gets a new allowance within two days. A thief can still take one limit just before midnight and another just after.

The day is the one in which the transaction's window opens, and not the gateway's present. So a wrong clock, or an id that the caller dates ahead, cannot spend another day's allowance now.
A payment that is signed before midnight and runs after it counts against the new day. Refusing it would have failed honest payments every night.
Moving its day on by 24 hours would have made it overlap the day after a short one, so the ledger takes only the new day's beginning from it.

`--zone` has no default. The machine's zone is UTC on most servers, which is the mistake that this corrects.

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
That was [B3211](bugs/B3211-drafts-outlived-their-token.md), and [the gate](one-gate.md) has since changed both.
