# One gate for every payment

## The problem

A gateway signs payments by seven routes: a transfer, operations, a bulk of either, a file, a draft, and the second leg of another bank's payment. Each had its own copy of the checks.
Independent testing found ten bugs in them, [B3209](bugs/B3209-a-bulk-of-operations-paid-around-a-mistake.md) to [B3216](bugs/B3216-an-outage-used-up-a-routes-limit.md) among them, and two were old bugs again by another route.

## The design

| Question | The one place that answers it |
|---|---|
| May this token have it signed, see it, or cancel it? | `PaymentGate`, with `Signatories` for who signs |
| Is it a mistake that stops a bulk? | `BulkCheck` |
| What does it count, and until when can it run? | `PaymentGate.charge`, with `SignatureCharges` for what others send |

`PaymentGateIT` runs one table of cases against all seven. It fails if `openapi.json` has a route that takes a body and is neither in the table nor named as one that signs no payment.

A single transaction and a file's payments are still not checked for closed accounts. Nothing is paid around a single one, a file reports on each payment, and the ledger's refusal has a receipt.

## How long a signature lasts

A payment that the gateway writes has a claim, whose time can be set back so that it ends with the token. A draft and a routed body are written by others, so the gateway can only refuse them.

| For a draft that could run tomorrow | Verdict |
|---|---|
| Allow it, up to ten hours ahead | Two days' limits can still be spent in one day, which is the bug. Not built |
| Charge it with a day that spans both | Days that overlap share one total, so all of today's payments would count tomorrow too. Not built |
| Charge a second counter, which lowers tomorrow's limit | The draft counts twice, and a replica of 0.5.0 would ignore that counter. Not built |
| **Sign it only on the day on which it closes** | Chosen. It can then run only on the day that it counts against |

A routed payment may still run for up to five minutes after the midnight before which it was counted. Refusing it would stop a route for five minutes every night, and its payer could have run it before midnight anyway.

A revocation cannot reach a signature that has left. The gateway stores no drafts, and one without a deadline cannot be called off. So a limited token signs nothing that closes more than about ten hours ahead, which is as long as a draft can last.

## Charging a routed payment once

A payer's retry has a new id, and so a new body. Its claim names the same payment key, so an honest payer's tries cannot both settle. A dishonest payer's can, since it may state a `since` that lies after the first has run.

| Option | Verdict |
|---|---|
| Name the note's guard after the payment key | One charge would cover any number of payments. Not built |
| Have the payer derive its ids from the key and the time | Tries on both sides of a boundary still count twice, and so do those of a payer of 0.5.0. Not built |
| Cover only claims that are older than the first charge | It is safe and needs no memory, but payers would have to learn to date their claims back. Not built |
| **Read the statement of the route's `out` account** | Chosen. It proves that no earlier try had run by the new claim's time, so at most one of them ever can |

The open charges are kept in memory. A retry that reaches another replica of the owner, or whose statement is not proven within 5 s, is charged again, and the earlier try is given back once it has expired.
A crash leaves too much counted, and never too little.

Drafts are now given back too, since one can no longer outlast the day of its charge. A gateway watches at most 1,024 drafts and 8,192 routes' signatures at once.
