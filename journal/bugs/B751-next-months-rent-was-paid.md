# B751: a new payment that reused an `EndToEndId` was told that it had been paid

Found in use. February's rent had January's id, accounts and amount, as some generators' defaults make it. It got `AM05`, "it was paid", and stayed unpaid.

## Fix

`AM05` needs the same text and date too. A payment that differs only in those may still be a repeat that was exported again, as in
[B507](B507-a-repeat-dated-ahead.md). Nothing in the file tells which, so its `DU04` says "this or another payment", and names the transaction.

## Tests

`BankFilesIT.aPaymentWithAUsedIdAndAnotherTextOrDateIsNeitherPaidNorSaidToBePaid`.
