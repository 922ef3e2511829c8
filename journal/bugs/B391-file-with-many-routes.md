# B391: a file that needed five routes' owners was refused for ever

Found by a developer, while fixing another bug.

## How it showed

By reading the fix of [B51](B51-slow-route.md), and then in a test. A file whose payments went by the routes of five different owners got `busy` on an idle gateway, and so did every retry. A bulk needed seven.
One file with four owners took every place for routed files.

## Cause

A request took one place for each of its owners, and files have four.

## Fix

A request takes one place, and is counted at each of its owners.

## Cost

None.

## Tests

`RequestShareTest.aFileMayDependOnMoreOwnersThanThereArePlacesAndLeavesRoomForAnother` failed before. It was not tried on a running gateway.
