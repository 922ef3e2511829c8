# B2261: `route` commands that ran at once lost each other's changes

Fixed. Suspected from reading, and then shown by a test, by a model.

## How it showed

Eight `route add` commands ran at once in one folder. All ended with 0, and `routes.json` had one route. A `route remove` could be undone in the same way.

## Cause

Each command read the file and later replaced it, with no lock.

## Fix

`RouteFile.change` reads and writes under a lock on `routes.lock`. `route add` asks the ledger before it takes the lock.

## Cost

One more file in the folder.

## Test

`InterbankIT.routesThatAreAddedAtOnceAreAllKept` failed without the fix.
