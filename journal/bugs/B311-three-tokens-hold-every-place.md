# B311: three tokens that kept asking held every place for files

Found by a reviewer who was trying to break an earlier fix.

## How it showed

In `scripts/gateway-crowd`, three tokens each kept sending two files to a route whose owner never answers. Another caller's file, which took no route, got 429. The flood was then made smaller, which mended nothing.

## Cause

The owner held two places. The other four changed hands all the time, but went to whoever asked at that moment, and that was always a flooder.

## Fix

A caller that holds no place of a class, and finds none free, queues for the next. Each caller has at most one request in the queue, for at most half its `wait`. The flood is back in the script.

Enough tokens whose requests last longer than that can still hold every place, as the promise has always said. A route's owner cannot bring that about, since half the places are closed to it.

## Cost

Such a caller's 429 comes later, by 15 s with the usual `wait`.

## Tests

`GatewaySharingTest.aCallerWithNoPlaceGetsTheNextOneThatOthersGiveBack` fails without the queue. `FairConcurrencyLimitTest` has its rules.

## Attempts to break it

Nothing was found by reading the queue for a place that is lost or given twice when a wait ends just as its turn comes. The three floods of routed files were run again, and the modest caller had all its 14 files paid.
