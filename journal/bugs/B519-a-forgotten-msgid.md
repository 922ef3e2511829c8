# B519: after a restore, another file took a forgotten `MsgId`, and the file that had paid was rejected

Found by a tester of the clients and connectors, on real processes.

## How it showed

File A was `ACSC`. File B, with the same `MsgId` and another `EndToEndId`, was `RJCT DU01`. Then `gateway/` was restored from a copy that had neither.
B, sent again, was paid. A, sent again, was `RJCT DU01` for ever, although it had paid.

## Cause

A recovery found payments only by their `EndToEndId`. An id held 14 bits of the `MsgId`, too few to look a file up by.

## Fix

An id now holds 32 bits of the `MsgId` (`FileMark`): its serial number, 8 bits of its fingerprint, and the lowest 10 bits of its time. Every forgotten payment and refusal can be found by them (`FileTraces`).

- A file under a forgotten `MsgId` is rejected with `DU01` if it lacks a payment that the forgotten file paid. If that file paid nothing, it must have one of its refused payments. Since [B602](B602-one-msgid-in-one-second.md), one paid payment in common is enough too.
- Any other file may be the forgotten one, and gets its ids. So it has the old outcomes, and whatever else it holds expires.
- The ledger cannot prove that it is the same file, so it is stored under its digest and never takes the `MsgId`. A file with more payments thus cannot shut out the true one.
- A file that the ledger shows as paid gets its statuses even if the journal has another under that `MsgId`, as when two copies were restored in turn. So a journal that is still recovering does not answer `DU01`.

Nothing else can carry the `MsgId`. The reference belongs to the creditor. A memo reaches no entry and no refusal, and could be checked only by making the body again, which fails after a rekey.

What never reached the ledger stays under [B86](B86-forgotten-outcomes-that-moved-nothing.md). A file with more payments looks like one whose others expired, so it gets `ACSC` for what was paid and `AB03` for the rest, and not `DU01`.

## Cost

- Each forgotten file has a chance of one in 2^32 to share a new file's bits. That file is rejected with `DU01`, pays nothing, and can be sent under another `MsgId`.
- The tag of [B125](B125-moved-iban-paid-twice.md) has 28 bits, down from 32. With the id's own check, 24 bits tell a file's payment from another transfer with the same debtor and reference, down from 28.
- A `MsgId` that one of a member's folders has used may get `DU01` in another, since their payments cannot be told from forgotten ones.
- An id is dated up to 1,023 ms early, which comes off its five minutes.
- A forgotten payment is stored three times, and each new file reads one in 256 of the forgotten refusals.
- The ids' layout has changed. So [journals and disks have new formats](B570-two-layouts-of-ids.md).

## Tests

`RestoredJournalsIT.aForgottenFileKeepsItsMessageIdAndItsRefusals` has files with other, fewer and more payments, the `MsgId` of a refused file, and two copies restored in turn. Without the fix the other file was paid.

## Attempts to break it

By its author's reading only. A stranger can have a changed copy of an id refused, so refusals never show that a file lacks a payment.

On real processes, a tester then tried files of the previous build, and found [B570](B570-two-layouts-of-ids.md).
