# B310: one caller could keep every other from a route

Found by a reviewer who was trying to break an earlier fix.

## How it showed

By reading the fix of [B51](B51-slow-route.md), and then in a test of its table. Two files, four bulks or 256 transfers could depend on one route's owner, and one caller was allowed more than that.
So while it kept those in progress, every other caller's payments by that route got 429. That broke P63.

## Cause

The places were counted by owner, and never by caller.

## Fix

`OwnerPlaces` shares each owner's part among callers by the usual rule, and gives its last place only to a caller that has none there. Files have eight places, where they had six, so that one caller can still have two at an owner.

## Cost

One caller can have two files, three bulks or 171 transfers depend on one owner.

## Tests

`OwnerPlacesTest.oneCallerCannotKeepAnotherFromARoute` fails if callers are not counted. It was not tried on a running gateway.

## Attempts to break it

One caller with two routes still kept others from one, which is [B390](B390-one-caller-with-two-routes.md). A file with five owners was never paid, which is [B391](B391-file-with-many-routes.md).
