# B2218: an owner's replica that lacks one route ends a begun bulk's transfers

**Open.** It is what the fix of [B2043](B2043-a-replicas-lack-is-final.md) left, and was noted during that work, by a model.

## How it showed

A bulk had begun. Its retry met a route's owner whose `routes.json` was from before that route was added. Both transfers ended as `refused:no-route`, and stayed so when the file was current again. No money moved.

## Cause

Such a replica answers exactly as an owner that has withdrawn the route, and the payer's gateway writes that refusal on the ledger.

## What is left to try

Leaving every refusal open was rejected, since a bulk would then never end after a withdrawal.

`route remove` could record the withdrawal in the file, so that only a recorded one is final. That has not been tried. Routes that were removed earlier, or by hand, would have no record.

## Test

`InterbankIT.anOwnersReplicaThatLacksOneRouteLeavesABulkForOneThatHasIt` is expected to fail.
