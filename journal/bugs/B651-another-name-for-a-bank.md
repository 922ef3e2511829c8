# B651: a paid file got `DU01` when it was sent again with another name for a bank

Found by a tester of earlier fixes, on real processes.

## How it showed

A file had one BIC and one `Nm` for both agents, and was paid. Sent again with `Postbank AG` for the debtor's `Postbank`, it got `DU01`. Nothing was paid twice. That broke P67 and P68.

## Cause

The name counted as an identifier even beside equal BICs. So the creditor's number became one at another bank, and the file's digest changed.

## Fix

`Pain001` ignores the `Nm` of a creditor's agent that has a BIC, an LEI or a clearing number. The digest still tells a number in the ledger from one at another bank, or a payment to that bank would be reported as settled.

## Cost

A new file whose agents have equal codes and different names is paid, where it got `AC03`. If the creditor's agent has no code, its name still decides which bank is meant, and the manual says so.

## Tests

`Pain001Test.aBanksNameCountsOnlyIfItHasNoCode` failed before the fix.

## Attempts to break it

By its author only. The test has an equal name beside another BIC, and names alone. The tester's script was run again.
