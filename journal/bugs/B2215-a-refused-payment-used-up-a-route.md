# B2215: one debtor's unfunded payment had another's rejected as ED05 (fixed)

Found by independent testing of the clients, by a model.

## How it showed

A file had 19,900 from a debtor with 1,000, and then another debtor's 500, by a route with 20,000. They got `AM04` and `ED05`.

## Cause

Every earlier payment was counted against the route, and that forecast was made final.

## Fix

A file's payment gets `ED05` only if it exceeds the route's balance by itself. One that only does not fit beside others is decided after those have run. Leaving out unfunded debtors was rejected, since the ledger has other reasons to refuse.

## Cost

A file that exceeds its route takes more blocks, and what waits counts against a token's ceiling.

## Tests

`InterbankIT.aPaymentThatTheLedgerRefusesTakesNoRoomInItsRoute`.

The rest of a begun bulk now follows the same rule, which `neitherAnOutdatedRouteNorAnUnfundedTransferEndsOneThatItsRouteCanCarry` tests.
The script that showed it now ends with 2, since its second folder is a partial copy of a local ledger, which has come to take ports of its own.
