# B616: a forgotten payment that had settled was rejected because its route had run low

Found by a tester of the clients and connectors, on real processes.

## How it showed

A file and a key paid 800 by a route that held 1,000, and `gateway/` was restored from before. The same file then had one of its own payments rejected with `AM05`, for good, and the key got `key-forgotten`.
Nothing was paid twice. That broke P67 and P50.

## Cause

The route was tested for today's liquidity and status before the body was compared with what the ledger had shown.

## Fix

`PaymentRouter.admit` first asks whether the ledger has shown exactly the routed body, as settled or refused. Such a payment needs no admission, and is not counted against the route. Any other is admitted as before.

That left a stored `AM05` or `DU04` for a file's own settled payment that could not be signed again: while another bank's route is frozen, or after a change of keys, routes or IBANs.
`FileBodies.requireNotPaidByThisFile` now leaves such a file unanswered, and nothing is stored. Only a payment of another amount is still rejected.

## Cost

None in speed. Another bank's gateway signs nothing for a frozen route, so meanwhile a file gets 503 and a key `key-forgotten`, which both name the transaction that paid.
After a change that cannot be undone, such a file never has a report again, and its rest must be sent under a new `MsgId`.

## Tests

`RestoredJournalsIT.whatHasPaidKeepsItsOutcomeThoughItsRouteIsSpentOrTheCopyHasAnEntryThatNeverRan` failed before the fix. Its route is both low and frozen, and a new key is still turned away.
`aForgottenFileThatCannotBeSignedAsItWasHasNoAnswerUntilItCan`, in the same class, failed before the second fix. It moves a creditor's IBAN.

## Attempts to break it

By its author's reading. The tester's script was run again on real processes, and every retry got its first outcome.

Another tester's spent route held for files, a bulk and refused payments.

A third saw two things once each, which were not followed up. Another creditor under a forgotten `MsgId`, with the same `EndToEndId` and amount, got 3 and "was paid" until the first file was sent again. And a forgotten `AM04` became `AG01` after a rekey.
