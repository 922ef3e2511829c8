# ISO 20022 files

## What is a payment's identity?

[A CSV row has none](paying-a-file.md), so `pay` counts rows within a run. A `pain.001` has several candidates.

| Option | Fails when |
|---|---|
| The `MsgId` alone | An accounting system that timed out exports the same payments again, under a new one |
| What the payment says | Two tickets have the same amount, or next month's rent comes |
| `InstrId` or `UETR` | Both are optional, and the first is often only the place in its file |
| **The debtor's account and `EndToEndId`** | A sender reuses an id, or gives none. Both end in a rejection, never in a second payment |

The account is the ledger's number, so naming it once by IBAN and once by number changes nothing.

A file's verdicts never change, since a sender who has read `RJCT` may have paid by other means.

A `MsgId` is the member's, and not a sender's, so two senders can collide, and the second is rejected. Keeping it by debtor would end that. But a sender who
corrects the debtor's account in a file that was already paid would then pay a second time.

## From a journal to payment keys

Until 0.3.0 each folder had a journal of files, which its gateway and its command shared under a lock. Another folder paid the same file again, and after a restore the journal
rebuilt what it could from 32 bits of each `MsgId` that it had hidden in ids. [Payment keys](payment-keys.md) put the record on the ledger. What was left to decide:

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What do a payment's keys derive from? | The `MsgId`, the digest and the position | Without the digest, two folders' different files under one `MsgId` could not both be imported |
| What does a file's note use first? | A key of its `MsgId` and digest, with the `MsgId` as its guard | The `MsgId` alone could not record a rejection that leaves it free. One for a doubled `EndToEndId` depends on `ibans.csv`, so one gateway could reject what another pays |
| Is a wrong `NbOfTxs` a note? | No. The file's bytes prove it, after a read of the present shows that the id is unused | The corrected file has the same digest, so the note would reject it too |
| Sign before the file is opened, or after? | After. The token's ceiling is checked before | Signing first would leave the `MsgId` free when a route's owner is down, but the transfers would be dated before the opening, and need a second path for a lost race |
| Does a pending payment expire? | No: a retry signs it again | `AB03` was final only because one journal knew every attempt. Cancelling gives the sender the same certainty in one block |
| Where are a rejection's words? | Made anew from the file, the note's code and a few public words | Every member can read a note, and the words have IBANs |
| A debtor with more than six IBANs | Its file is stopped, and nothing is final | Guarding only six would pay twice when a seventh moved. Further notes would not be atomic with the transfer |

A rejection without guards, such as `CH03`, must not call a payment unpaid that another gateway has just reported as paid. So payments are decided only in a view of the present.

The import keeps an old file's digest, which `OldDigest` still computes. It notes unpaid items apart from paid ones, since a second folder may have paid what the first had refused.
A file that no journal has is found by the marks in its ids, and is never signed again.

We tried it on a ledger of 0.2.0 with 11 files, two of 5,000 payments, and a journal that lacked six of them. Nine came back with the same codes, ids and times. Two that had been paid got `DU04`: one's
debtor's IBAN had moved, and the other's creditor is no longer taken by number. The comparison now reads both names as 0.2.0 had, and all 11 agree.

The first command line gave each wait a whole timeout, as it had with the journal. A key's loop signs again while time is left, so in an outage it never ended. It now has one deadline.

## Reading

Prowide's model supplies the structure, but its binding is not used for input: JAXB keeps the last of two amounts, and passes over a misspelt element. We
derive a schema from the model, validate against it while parsing, and read a dozen paths from the tree. That also reads ten versions with one piece of
code, where the model has separate classes for each. Prowide is 59 MB, and JAXB brings `java.desktop` into the release's runtime. No node loads either.

Our first reader searched a block for its terms once for each payment, and each search passed all the payments. The tests' large files named no `CdtrAgt`, and hid that:
with one, as most real files have, 10,000 payments took 14.9 s to pay, and without it 2.7 s. With the terms read once, they took 1.8 s and 2.2 s.

The standard's own schemas are not in the repository, and no package that we found has the versions that we need. So CI holds the output to the derived
schemas, which lack lengths, patterns and choices.

## 100,000 payments

Raising the limit alone would have charged one request 800 MiB, of a budget of 512. So the parser hands over each payment as it ends, the payer signs 10,000 at a time, and the report's entries are made as they are written.
Keys and digests are unchanged. A file that is resumed is first planned whole, or a token could pay it a ceiling at a time.
We did not overlap the parts, which would double their memory, nor spool the file to disk, since 100,000 payments that have been read take only 40 MiB.

A gateway's live heap rose from 28 to 120 MiB for a file of 40 MiB, and `pay` ran in a heap of 256 MiB.

Reading is the largest cost: half of the samples of the command's main thread, even now. Searching the tree without streams, and hashing as it goes, took ten readings of 10,000 payments
from 4.3-4.7 s of thread CPU time to 2.2-2.4 s, and from 4,630 MiB of garbage to 1,510, in three runs each. Debtors are now read together and not in turn, which was not measured by itself.

These are single runs on 4/4/4 nodes, on 32 cores with a load of 60 to 170 from other work, so they are only upper bounds.

| Payments | `pay`, with its report | Its user CPU time | HTTP |
|---|---:|---:|---:|
| 10, in a new process | 3.1 s | 6.6 s | 1.6 s |
| 100,000 of one debtor | 35 s | 24 s | 24 s |
| 100,000 blocks, of 5,000 debtors | | | 36 s, and 8 s when sent again |
| 100,001, refused | 6.5 s | 7.0 s | 0.2 s |

The command's refusal is slow because it asks the ledger whether an earlier try may have paid.

## Files that were written elsewhere

We sent 37 files through a gateway. They came from the test data of six public projects, and from the npm package `sepa`. None is kept here.

| Files | Became |
|---|---|
| 27, of versions 03 to 10 and 12 | Read. With their IBANs mapped to two accounts, 5 were paid in full. 9 paid an IBAN to itself, 4 named accounts at other banks, 8 miscounted their payments and 1 reused a `MsgId` |
| 4 | Refused, as the standard's schema also refuses them: a date of `YYYY-MM-DD`, or text among elements |
| 6 | Refused for their Swiss or German namespace |

Three things came of it.

- The derived schema refused supplementary data in the message's own namespace, which the standard allows. That was our bug.
- Many files name a creditor by a bare number at another bank. Such a number could be a stranger's in the ledger, hence [the rule about `CdtrAgt`](../docs/bank-files.md#accounts).
- The npm package `iso20022.js` could not read our `camt.053` without the optional `TtlNtries`, so we write it.

Three of four importers then failed on statements that passed the schema. So we also write `Stmt/CreDtTm`, `Acct/Svcr`, a report's `InitgPty`, and days in place of times for bookings. `iso20022.js` now reads a real
statement in CI, and AqBanking 6.5.3 did once ([B1261](bugs/B1261-statements-without-text-in-aqbanking.md)). Odoo's importer was only read, and `genkgo/camt` was not tried again.

By hand, the reports of version 10 and the statements, from those files and from `BankFilesIT`, passed the standard's own `pain.002.001.10` and
`camt.053.001.08`. We could not get its `pain.002.001.03`, so those reports have passed only the derived schema.
