# B671: a large file with nothing in common with a forgotten one escaped `DU01`

Found by a tester of [B602](B602-one-msgid-in-one-second.md)'s fix, on real processes.

## How it showed

A file of 10,000 payments was paid. Five others of that size came under its `MsgId`, to a journal that knew the first only from the ledger. Two of them were paid. Nothing was paid twice.

## Cause

Since B602's fix, one payment in common makes a file pass for the forgotten one. Payments were compared by a tag of 28 bits, and two such files share one about half the time.

## Fix

A payment that settled is compared by its end-to-end id too, which its entry shows. A refusal has no entry, so it is compared by all 40 bits of its id.

## Cost

A few reads of the journal for each payment whose tag matches. If nothing of the forgotten file settled, two files of 10,000 still agree by chance about once in 5,000.

## Tests

`RestoredJournalsIT.WhenAnotherCopyHasPaid.anotherFileDoesNotPassForAForgottenOneBecauseTwoFingerprintsAgree` fails without the fix.

## Attempts to break it

Another tester ran the first case again, and all five files got `DU01`.
