# B11: `pay` paid a finished file again from a journal that was restored as it advised

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

`payments/journal` was lost, and `pay` said "Restore it". With yesterday's copy in place, it recognised today's finished run, signed every row anew, and ended with 0.

## Cause

That of [B10](B10-restored-gateway-journal.md). Only a missing journal was noticed.

## Fix

That of B10. A row's id holds a fingerprint of its run's name. Until a restored journal has recovered, `pay` ends with 3 and says when to run it again,
unless the journal has every row of the file as settled or sent. After that, `ForgottenRuns` counts what the feeds have shown as settled attempts of their run.
A run whose manifest is lost too is recognised by its payments, under the name `recovered-` and its fingerprint. Its old name still works.

`DIR/payments.kept` shows that there has been a journal, so one that must be created again recovers from the first block. `up` creates the journal
with the network, so that a copy of the whole folder from before the first payment has one.

## Cost

That of B10. The brief check can also show a run that another folder of the same member has paid. It then counts as a run of this folder.

## Tests

`RestoredJournalsIT` has the reported case, a copy of all the folders from before the first payment, and a forgotten run that is then edited.

## Attempts to break it

- A file that differed only in its memos was reported as paid ([B166](B166-another-memo-passes-for-paid.md)).
- The original test now stops earlier, since a missing journal ends with 3 and no longer with 2. With that one assertion on the message alone, it fails without the fix (1,200 for 1,100), and passes with it.
- Anybody can make ids that `pay` recognises ([B196](B196-minted-ids-fill-the-journal.md)). They count for no payer but their own, but each one that settles is stored, and read at every later `pay`.
