# B2221: only seven new accounts' numbers of one request were guarded

Fixed. It is what the fix of [B2045](B2045-openings-with-own-ids.md) left, and was noted during that work, by a model. It broke Q39.

## How it showed

Eighteen requests with their own ids opened 1 to 18 accounts each, through three replicas at once. One got `already-exists` for a number that its caller never chose, and its id was used up.

## Cause

A claim holds eight keys, of which one is the request's. `OperationsRequest` left out the guards that did not fit.

## Fix

A chosen number belongs to the request that uses its key. `NumberClaims` makes seven of them guards, and uses the others by notes before the transaction is signed. If it loses a note, it chooses again. No gateway chooses a number whose key another request has used. Requests with no id do the same, or they could take a number from one that has an id.

One guard for an aligned range was rejected, since every single opening would then skip 31 numbers. Room for more guards would change the ledger's rules.

A request or a command that names a number can still take it first. The ledger does not know who chose a number, so the loser is refused as if it had named it.

## Cost

A request that has over seven numbers chosen takes one more block, and up to 25 notes for each try. If it is refused, those numbers are skipped.

## Tests

`ReplicasIT.noneOfManyNumbersInOneRequestIsLostToAnotherGateway` failed without the fix. A first version, which sent three requests during a halt, passed without it and was dropped.

`UnpaidAnswersIT.everyNumberThatTheGatewayChoosesIsGuarded` counted the claim's guards. It now finds each number's key in the log, used by the transaction itself or in an earlier block, for up to 32 openings.
