# B573: two payments of one file could get the same id, and one was rejected

Found by a tester of the fixes for forgotten files, by reading. A test then found such a pair, and paid it on real processes.

## How it showed

The ledger refused one of two sound payments, because the other had used its id. It was `RJCT NARR`, which was true, and a new file could pay it.

## Cause

Since [B519](B519-a-forgotten-msgid.md), the ids of one debtor's payments in a file differ only in a tag of 28 bits and a check of 12. Two agree in about one of 22,000 files of 10,000 payments from one account.

## Fix

The later of the two gets a spare tag, which is its tag with the lowest bit turned over. That depends only on the file and its debtors, so a forgotten file gets the same ids again.
A recovery stores the payment as it does any other, and look-ups try both tags. No other id changes, and no stored format does.

## Cost

Each new payment takes a few more hashes and one more read of the journal. In effect a tag has 27 bits, down from 28.
A payment can still be rejected if its spare id is taken too, in fewer than one of 10^12 such files.

## Tests

`RestoredJournalsIT.WhenAnotherCopyHasPaid.twoPaymentsWithOneFingerprintAreBothPaidAndBothRecovered` failed before the fix. It searches for a pair, pays it, and sends it again after a recovery: in the same file, in another, and by an IBAN that has moved.

## Attempts to break it

By its author's reading only.
