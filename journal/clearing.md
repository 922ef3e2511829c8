# Clearing a day's trades

## The problem

A model that played a clearing manager on release 0.4.0 could not settle a session. A netting of six banks needs 35 transfers, and a transaction has 32.
Every bank had to sign, and there are 16 signers. A bank that withdrew its money after signing had the netting refused. A ring of three payments that
needed 5.00 net was refused, because each leg needs its gross amount.

## The options

| Design | Why it lost |
|---|---|
| Allow 1,000 operations, and let the exchange post each hold to itself and pay the creditors | It is the smallest rule on paper. But a step is one byte in every entry, hold and payment name, and nothing would make the legs add up to zero. Every hold's rest would need a release of its own |
| Let balances go negative within a transaction | Every debtor must still sign, and can still withdraw |
| A new kind of hold that only a clearing can use | It looks like a narrower consent, and is none: the exchange chooses the creditors, so it could pay an accomplice |
| A clearing that leaves the rest of each hold active, as standing cover | The same positions could settle again under a new id |
| **One operation for each asset, which ends the holds that it names** | Chosen |

None of the losers was built.

## What was chosen

A clearing may do only what its house could already do, by posting the holds to itself, releasing the rest and paying transfers. So it needs the house in all three
roles of each hold, and no lien or escrow that exists gains a new way to be spent. The same test means that nobody else can end the hold before it expires.
The house's and the creditors' standing is checked as it would be in those transfers, so no freeze can be got round.
From version 4 on, the house gets what a creditor cannot be paid ([B3206](bugs/B3206-a-debtor-stopped-a-clearing.md)).

A position names its account although its hold does too. That costs 8 bytes. In return a draft needs a proof of the house alone, a receipt explains itself,
and a refusal can name the account.

Each position makes one entry, against the house. So a member's statement shows no other member. The house has no entry unless it has a position.
The kind is new, because the payee's side of a `post` can be returned, and a net position must not be.

A transaction may be 42 bytes larger for each position, up to 50,192. Other transactions keep their limit of 8,192.

`netting` stays, because release 0.4.0 documents it. Holds are unchanged, so an earliest time or a raise can be added to them without touching this rule.

## Remembering a day

Ending the holds keeps the same positions from settling twice, but not the same day ([B3203](bugs/B3203-a-day-was-cleared-twice.md)).

| Design | Why it lost |
|---|---|
| A claim in the clearing itself | A claim runs only within minutes of its reading of the log, and a draft is signed offline, hours ahead |
| A note when the draft is submitted | Anybody may submit it, through any gateway |
| A record for each day in the register | It grows for ever or forgets, and does nothing for a ledger of version 3 |
| One note for a day, so that it is drafted once | A refused or corrected day could never be drafted again under its name |
| **A note for each draft, under the day's next key** | Chosen |

None of the losers was built.

A note has the draft's first id, its deadline, its ticket's name, and the hold that pays most with its house. A drafter takes the day's next key only after it has judged every earlier note, and the ledger gives each key to one drafter.
While a noted hold is active, its draft has not settled. That draft is harmless if its ticket is used, its deadline has passed, or the new draft ends the same hold.
Once the hold has ended, its account's statement shows whether that draft ended it, and the draft can no longer settle if it did not. So of any two noted drafts of a day, at most one settles.
An entry counts only if that house signed it ([B3372](bugs/B3372-a-debtor-faked-a-cleared-day.md)), and no stranger renews a draft ([B3373](bugs/B3373-a-renewed-day-was-cleared-twice.md)).

A draft with a reference is noted under its positions too, so that a later run which forgets the reference is refused. It is not judged by them, since two days may have equal positions.

## A wrong guess about the weight

Two positions make as many entries as a transfer, so the first rule charged half a unit of work for each. Ending a hold is the real cost, though. In blocks that
ended 15,984 holds, a position took 19 to 22 µs of the applying thread, and a `post-hold` 21 to 32 µs. So a position now costs a whole unit.

That check found a second fault before it landed. The room that positions give can be filled with returns' signatures, and such a transaction could be more
work than a batch may hold. It would have stayed at the head of its disperser's queue. A body with both a clearing and a return is therefore malformed.

A transaction's records were searched in a list, which is quadratic for 1,000 holds. They now have an index, which a plain transfer never makes.

## Figures

These are from a 4/4/4 network on four cores of a machine whose load was about 100, three runs each. The large case has 45 members in 22 assets.

| Way in | 6 positions | 990 positions |
|---|---|---|
| TypeScript: sign, submit and verify | 76 to 96 ms | 126 to 221 ms |
| Gateway, `/v1/operations` | 104 to 109 ms | 141 to 193 ms |
| Gateway, `/v1/drafts` | 14 to 50 ms | 65 to 142 ms |
| `trade sign` | 1.1 to 1.3 s | 1.1 to 1.3 s |
| `trade submit` | 1.3 to 1.9 s | 1.2 to 1.5 s |
| `clearing draft`, of 10 rows and of 200,000 | 1.4 to 1.6 s | 6.2 to 6.6 s |

A plain transfer took 46 to 147 ms in the same runs. The Java client was timed only as a part of the commands and the gateway.

The worst gap was reading the file. With the quick commands' compiler that command took 8.3 s, against 5.6 s with the optimising one, so it has `pay`'s options.
Half of the reading was one pattern, which strips any of 300 currencies from the cell after the amount, to see whether that cell might be the amount.
It is now tried only on a cell with a decimal or grouping mark. Reading 200,000 rows under a profiler then took 1.9 s of CPU, against 4.1 s, and `pay` reads with the same code. The table is from before that change.

`LedgerCost zipf`, run alternately, gave 4,655, 3,755 and 4,103 ns a transfer before this and [the refused step](refused-step.md), and 4,290, 4,100 and 3,979 after.
The machine was too busy to show a difference below a tenth. A transfer allocated 2,775 to 2,903 bytes before, and 2,893 to 2,955 after, in a load that includes some refusals.
