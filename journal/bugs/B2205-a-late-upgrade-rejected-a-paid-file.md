# B2205: a second folder's upgrade turned a paid file's ACSC into RJCT (fixed)

First noted by reading, and then shown by independent testing of the clients, by a model.

## How it showed

A `pain.001` was pending when 0.2.0 stopped. After the member's first upgrade it was sent again, and paid. The folder with the old journal was upgraded later, and the file was then reported as rejected.

## Cause

An imported record of a file always came before its own, though the old attempt had only expired.

## Fix

A file that has been opened anew keeps that record. An import now takes the old file's key and its message id in one note, so that none can be opened anew after the old record has been shown.

## Cost

An import waits for one more block for each old file.

## Tests

`BankFileEnquiriesIT.aFileKeepsItsStatusesWhenAnOldJournalThatHadItIsImportedLater`.
The script that showed it now ends with 2, since its second folder is a partial copy of a local ledger, which has come to take ports of its own.
