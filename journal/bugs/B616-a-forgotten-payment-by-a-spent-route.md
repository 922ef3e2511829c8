# B616: a forgotten payment that had settled was rejected because its route had run low

Found by a tester of the clients and connectors, on real processes.

## How it showed

A file and a key paid 800 by a route that held 1,000, and `gateway/` was restored from before. The same file then had one of its own payments rejected with `AM05`, for good, and the key got `key-forgotten`.
Nothing was paid twice. That broke P67 and P50.

## Cause

The route was tested for today's liquidity and status before the body was compared with what the ledger had shown.

## Fix

`PaymentRouter.admit` first asks whether the ledger has shown exactly the routed body, as settled or refused. Such a payment needs no admission, and is not counted against the route. Any other is admitted as before.

## Cost

None in speed. Another bank's gateway signs nothing for a frozen route, so while such a route is frozen the answers are still `AM05` and `key-forgotten`, which both say that the payment was made.

## Tests

`RestoredJournalsIT.whatHasPaidKeepsItsOutcomeThoughItsRouteIsSpentOrTheCopyHasAnEntryThatNeverRan` failed before the fix. Its route is both low and frozen, and a new key is still turned away.

## Attempts to break it

By its author's reading only. The tester's script was run again on real processes, and every retry got its first outcome.
