# B802: a revoked token could take a `MsgId`, and reject pending payments

Found by holding back the last bytes of a bank file until `token revoke` had ended. The file then took its `MsgId` for good.
A pending file that was sent in this way with a later date had its payments rejected, and the log of signatures had no line for that.

## Cause

A token was checked again only when a transfer was logged. A file's notes are as final, and were neither checked nor logged.

## Fix

The token is checked before anything of a file is sent, and a rejection is logged with the transfers.

## Tests

`BankFileEnquiriesIT.aTokenThatIsRevokedWhileItsFileArrivesTakesNoIdAndRejectsNothing`.
