# B10: a gateway on an older copy of its folder paid a retried key twice

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

On real processes, `gateway/` was copied, a key was paid, and the copy was put back. The gateway started without a word, and the retry of
that key settled again under another id. The journal of bank files had the same flaw. The manual said "never restore".

## Cause

A journal that opened was believed to be whole and current. Ids were random, so nothing in the ledger said which key a payment had been for.

## Fix

One mechanism in `granary.client.journal` serves idempotency keys, bank files and [`pay`](B11-restored-payment-journal.md).

- **`JournalMarks` notices a copy.** The database names one of two small files by its content and its change time, which no copy of a file can reproduce.
  Each signing moves the database to the other file and rewrites the first, before anything is sent. The named file is never written, so no kill looks like a restore. A reboot does, since [B85](B85-snapshot-of-a-payers-disk.md).
- **`TaggedIds` makes the ledger a witness.** An id holds a fingerprint of its key, run or `EndToEndId`. A key's is made with the journal's secret. The others
  depend only on the member's key, so that a journal which had not been created yet can recognise them.
- **`JournalRecovery` asks it.** A copy signs nothing new until the ledger's time has passed the id window. It then reads every member's feed back to its own floor, and stores what it had forgotten.
  What it still has is served meanwhile. Any other start reads the same feeds for at most 5 s, in case it is on a snapshot, and goes on if it cannot.
- **A forgotten key or file gets its old ids again.** It so makes the same transactions, and gets their receipts, refusals in a bulk included. If it makes others, the key is
  answered `key-forgotten` and the payment `AM05` or `DU04`.

The gateway creates its journal of files when it starts, so that a copy from before the first file is noticed too.
`transfer --id` and `account import` needed no change: the ledger refuses a used id, and an account that exists.

Two cases stay open in part: [B85](B85-snapshot-of-a-payers-disk.md) and [B86](B86-forgotten-outcomes-that-moved-nothing.md).

## Cost

- Journals are in format 2, and the gateway has the new error `key-forgotten`.
- Each group of signings costs one more sync, and each opening two. The effect on the gateway's throughput was not measured.
- After a restore, a move to another disk, or a `chown` or `chmod` of the marks, nothing new is signed for 5 minutes and 5 s, and for as long as it takes to read
  all entries since the copy. That needs an indexer.
- The first payment after any start, and each `pay`, waits for the brief check: up to 5 s on a busy ledger or one with no indexer.
- The ids of one bulk or run can be linked to each other.

## Tests

`JournalRecoveryTest` has copies of the folder and of the database alone, a payment that runs at the last moment, a second restore, a torn mark and no indexer.
`RestoredJournalsIT` restores all the folders, and the journals alone, on real processes with an id window of 20 s.
The first case was run again with the standard window: the retry got 503 with the time to try again, and after that the first try's id, height and receipt. The payee gained 500 once.

## Attempts to break it

- A stranger's copy of an id passed for a payment ([B165](B165-copied-id-passes-for-a-payment.md)). A restore took back the floor ([B167](B167-restored-read-floor.md)) and
  revocations ([B168](B168-restore-unrevokes-tokens.md), [B169](B169-whole-folder-unrevokes-tokens.md)). A key with the caller's own id is not recognised ([B170](B170-forgotten-key-with-its-own-id.md)).
- A key, a bank file and a run that pay by a route are each paid once after a restore. That is now in `RestoredJournalsIT`, with the route's keys at hand. A route through another bank's gateway was only read.
- With the marks and the brief check switched off, both of the earlier cases of `RestoredJournalsIT` fail by a second payment.
- By reading only: a kill between the database and the marks leaves them in agreement, and no executor can serve a short page of a feed. If two files share their 14 bits, a repeated payment
  is reported as settled and not as `AM05`, and the new ones expire, so nothing is paid twice. A copy passes the marks only if it is taken and put back within one tick of the change time.
