# B2096: two kinds of payment of 0.2.0 were made again after the upgrade (fixed)

First noted by reading, and then shown on real processes by independent testing, by a model.

## How it showed

- A Java program paid a key with `PaymentJournal`, and retried it with `KeyedPayer`. The payee got 1,000 for 500.
- A file named its debtor by number. The debtor's IBAN moved, and the journal was lost. The payment came again by that IBAN, and was paid from the other account.

## Cause

`granary upgrade` let programs pay, though it had imported none of their journals. And only a journal knew which IBANs an account once had. The manual warned of both.

## Fix

On a ledger of 0.2.0, `KeyedPayer` answers nothing about an unknown key until `upgrade --java-journals` has imported the programs' journals, or been told that there are none. An old key then gets its old outcome.
Programs chose random ids, so the ledger has no trace of their keys: one that the given journals lack cannot be recognised.

For a file's payment that no journal has, the upgrade also notes its `EndToEndId` and amount. Those get `DU04` from any debtor with an IBAN, with the advice to give a new payment a new id.
Letting `upgrade` take earlier tables of IBANs was rejected, since the default would have stayed unsafe. The id alone would have refused too much, as many debtors count from 1.

## Cost

One more command for a member with Java programs. A member that lost its journal of files and has upgraded already must run `upgrade` again.

## Tests

`OldPayersIT.aJavaProgramPaysNothingUntilItsJournalIsImportedAndThenGetsItsOldAnswer`, and the moved IBAN in `OldBankFilesIT`.
