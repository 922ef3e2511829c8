# B2014: a limited token found a route's balance, and a revoked one read `/metrics`

Fixed. Found by independent testing of who may do what, by a model. It broke P60 and P61.

## How it showed

A token for one empty account sent bulks whose second row was a mistake. The error told whether the first fitted the route, and 24 requests gave its balance. A revoked token got 200 at `/metrics` of a replica that was cut off.

## Cause

The route's balance was tested first, for any amount. Monitoring skipped the check of revocations, so that it would work in a halt.

## Fix

The route's balance is tested after every other mistake. For a token that may not read it, it is tested only for amounts that the payer has. A payer still learns whether a route carries a payment that it can make, which no fix can hide.

A monitor's token is served from an old view only if the executors show that nothing was saved since. That holds in a halt, and not behind a cut. The operator's own token, which `token revoke` cannot name, is exempt. A new right for monitors was rejected, since a stolen one would have the same bug.

## Cost

Prometheus reports a gateway that is cut off as down, and no longer as not ready.

## Tests

`InterbankIT.aTokenCannotFindARoutesBalanceWithRequestsThatCannotPay` and `RevocationTest.aGatewayThatIsCutOffShowsItsMetricsOnlyToItsOperator` failed without the fix.

## What the fix missed

Found by independent testing of the fix, by a model. A funded token still found the balance, from the row that the error named. For such a token the error now names no row and no route, which `InterbankIT` tests.

The fix also blinded the monitor of a gateway that had started in a halt. If a gateway reaches storage but cannot confirm a token, `/metrics` now gives only `granary_gateway_ready 0`. That has no committed test.
