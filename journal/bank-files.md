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

A file's verdicts never change. Signing an expired payment anew, as `pay` does for CSV, would save the sender a new `MsgId`. But a sender who has read
`RJCT` may have paid by other means, and the same file must then not pay after all.

A payment whose first transaction has no known outcome could simply be rejected as a duplicate. The sender would take that for paid, and it may yet expire.
So the first is settled or proven dead before the second file is decided.

A `MsgId` is the folder's, and not a sender's, so two senders can collide, and the second is rejected. Keeping it by debtor would end that. But a sender who
corrects the debtor's account in a file that was already paid would then pay a second time.

## One record for the gateway and the command line

The gateway holds its own journal for as long as it runs. A second journal for the command would have paid a file once by each way. So files have a journal
of their own, which either opens under a lock for one step, and never while it waits for the ledger or [for another bank](bugs/B51-slow-route.md). A file costs five openings.

On a small network and a busy machine, a file of one payment took 0.2 s, and one of 10,000 took 2 to 5 s. Neither grew over 325 files and 250,000 payments.
Closing the journal abandons a compaction, so small tables pile up until a large file keeps it open. A record of many gigabytes has not been tried.

## Kills

Besides `BankFilesIT`, we killed the gateway six times and the command six times, each between 0 and 1.2 s after the journal began to write a file of 10,000 payments.
Three kills left none paid, three a part, and six all. We then sent the payments under a new `MsgId`, and under the old. Each time the payee got exactly 10,000,
and the two reports had 10,000 `ACSC` between them.

## Reading

Prowide's model supplies the structure, but its binding is not used for input: JAXB keeps the last of two amounts, and passes over a misspelt element. We
derive a schema from the model, validate against it while parsing, and read a dozen paths from the tree. That also reads ten versions with one piece of
code, where the model has separate classes for each. Prowide is 59 MB, and JAXB brings `java.desktop` into the release's runtime. No node loads either.

Our first reader searched a block for its terms once for each payment, and each search passed all the payments. The tests' large files named no `CdtrAgt`, and hid that:
with one, as most real files have, 10,000 payments took 14.9 s to pay, and without it 2.7 s. With the terms read once, they took 1.8 s and 2.2 s.

The standard's own schemas are not in the repository, and no package that we found has the versions that we need. So CI holds the output to the derived
schemas, which lack lengths, patterns and choices.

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

By hand, the reports of version 10 and the statements, from those files and from `BankFilesIT`, passed the standard's own `pain.002.001.10` and
`camt.053.001.08`. We could not get its `pain.002.001.03`, so those reports have passed only the derived schema.
