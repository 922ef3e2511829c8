# B2043: a replica that lacked a key or a route refused for good what its sibling would pay

Fixed. Suspected from reading, and shown on real processes by independent testing, by a model. It broke P14 and P50.

## How it showed

The retry of a begun bulk met a replica without the payer's key. All 20 transfers ended as `refused:missing-signer`, also at the replica that had it. A `pain.001` ended likewise for want of an IBAN, a key or a route.

## Cause

The replica wrote its own lack on the ledger. Without a route it sent the transfer directly, and the ledger refused that.

## Fix

A payer can now leave a key unused. A gateway pays what it can of a bulk, and answers `signer-unavailable` for the rest. An owner's refusal of this folder's token is such a lack too. A bulk's opening records the routes that it takes, as guards, so a replica can tell that it lacks one.

A `pain.001` likewise leaves a payment `PDNG`, with its reason, if the folder lacks its IBAN, its key, or a route between two issuers of one currency.

A digest of each folder on the ledger was rejected: it cannot say which of two folders is right, and would stop all payments during every change.

A request that comes first to a gateway with no route is still `refused:wrong-asset`, as the manual says. That gateway cannot know of the route, and the answer is true.

## Cost

A transfer that no gateway can sign, as after its payer was given other keys, stays open until `not_after` or a cancellation. A mistyped IBAN keeps its file pending until that is cancelled, and a file now reads every creditor's account.

## Tests

`GatewayKeysIT.aTransferOfABulkThatThisGatewayCannotSignStaysOpenAndTheOthersPay` replaces a test that expected the refusal. It and `InterbankIT.aGatewayThatLacksARouteOrItsTokenLeavesABulkForOneThatHasThem` failed without the fix.

For files there is `BankFileEnquiriesIT.anIbanThatThisFolderLacksLeavesOnlyItsPaymentPending`. `BankFilesIT` and `InterbankIT` now expect `PDNG` for a missing key and route, and `aRejectionStandsWhenItsCauseHasGone` uses `AM04` in place of a missing IBAN.

## What the fix missed

Found by independent testing of the fix, by a model. A begun bulk was still refused for good in two ways.

- The owner's replica had a slow clock, or no `routes.json`. Such a refusal, and one for want of a key, now has `Retry-After`, and ends nothing. A replica whose file lacks just that route cannot be told from an owner that has withdrawn it. Leaving every refusal open was rejected, since a bulk would then never end after a withdrawal.
- The payer's replica judged by an outdated route. The opening now records the accounts of up to three routes, and only those can end a transfer.

`InterbankIT` has the missing file and the outdated route.

What was left is [B2218](B2218-an-owners-replica-lacks-one-route.md).
