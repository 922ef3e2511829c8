# B2703: a bulk with a payee that does not exist paid its other rows

Fixed. Found by independent testing, by a model. It broke P54.

## How it showed

One transfer of a bulk named a payee that does not exist. The gateway answered 200, with that row refused and the others paid, though the manual says that after one mistake none is sent. `pay` stops at the same row.

## Cause

The gateway read only payers, and left payees to the ledger. That suits a single transfer, whose refusal then has a receipt.

## Fix

The attempt that would open a bulk reads its payees along with its payers. `TransferOrder.requirePayable` then rejects what can never settle: a payee that does not exist or is the payer, a closed account, and another asset with no route.
A bulk that has begun is not checked again, so its retry finishes it, or repeats its results, whatever has become of the accounts.

Funds and freezes stay the ledger's to judge, and the manual now says so. Both can change before the transfer runs, and a bulk's own rows may bring the funds. An `id` that has expired may have run earlier, which only the ledger can tell.
The cache of accounts' assets would have spared most of the reads, but it cannot know that an account has been closed.

## Tests

In `UnpaidAnswersIT`, `noTransferOfABulkIsSentIfOneCanNeverSettle` and `aBulkThatHasBegunIsFinishedThoughAPayeeHasBeenClosedSince`. The nemesis tries two such bulks in every run.
Three tests of `GatewayIT` and `GatewayKeysIT` had used such rows to get a refusal, and now use a lack of funds. The last row of `InterbankIT.aBegunBulkWithFourRoutesEndsWhatOneCannotCarry` now pays within its own bank.
