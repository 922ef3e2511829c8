# B2218: an owner's replica that lacked one route ended a begun bulk's transfers

Fixed. It is what the fix of [B2043](B2043-a-replicas-lack-is-final.md) left, and was noted during that work, by a model.

## How it showed

A bulk had begun. Its retry met a route's owner whose `routes.json` was from before that route was added. Both transfers ended as `refused:no-route`, and stayed so when the file was current again. No money moved.

## Cause

Such a replica answered exactly as an owner that had withdrawn the route, and the payer's gateway wrote that refusal on the ledger.

## Fix

A route that an owner lacks is refused for good only if its withdrawal is on record. `route remove` writes that to `withdrawn-routes.json`, as does a `route add` that replaces the route. Adding it again deletes the record.
Any other refusal for want of a route has `Retry-After`, which replaces the special case for a missing file.

Leaving every refusal open was rejected, since a bulk would then never end after a withdrawal. So was a mark in `routes.json`, since the last release would take such an entry for a route that is in force.

## Cost

After a route was removed by hand or by an earlier release, a begun bulk's transfers stay open until `not_after` or a cancellation.
A replica that has seen a withdrawal, but not that the route was added again, still ends them. That is a decision which the owner did make.

## Test

`InterbankIT.anOwnersReplicaThatLacksOneRouteLeavesABulkForOneThatHasIt` failed without the fix.
