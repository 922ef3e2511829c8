# B651: a paid file got `DU01` when it was sent again with another name for a bank (open)

Found by a tester of earlier fixes, on real processes.

## How it showed

A file had one BIC and one `Nm` for both agents, and was paid. Sent again with `Postbank AG` for the debtor's `Postbank`, it got `DU01`. Nothing was paid twice. That broke P67 and P68.

## Cause

The name counted as an identifier even beside equal BICs. So the creditor's number became one at another bank, and the file's digest changed.

## Fix

None. The first fix ignored the `Nm` of a creditor's agent that has a code. It paid strangers ([B673](B673-equal-codes-of-two-banks.md)), which is worse, and was undone.

A second was considered and not built: a digest that does not tell a number at another bank from one in the ledger. A paid file that came again with a really different
`CdtrAgt` would then be the same file, and its payment to that bank would be reported as settled. Doing so only for equal codes has that fault for B673's banks.
Either would also change the digests of stored files that have such a number.

## Cost

The sender gets `DU01`, which says that the first file's outcome stands, and gets that outcome by sending the first file unchanged.
A file that gives its creditors by IBAN, or with the scheme `GRANARY`, is not affected.

## Tests

The last case of `Pain001Test.aBanksNameCountsOnlyIfItHasNoCode` is expected to fail. The other three are controls.

## Attempts to break it

A tester broke the first fix, on real processes. There is now no fix to break.
