# B52: one reader stopped every caller's look-ups of outcomes

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A token asked for 8,192 transactions that did not exist, and stopped. For five minutes every caller was told `unknown` of settled transactions that the gateway's journal did not have.

## Cause

An executor keeps a watch until the id's window closes, so the client has only 8,192. A request that had ended still held one, and nobody was charged for it.

## Fix

`OutcomeLookups` charges each look-up to its caller until it has an outcome or its window has closed, and shares the places as those of requests are shared.
Every look-up goes through it: of an outcome, of a journey, of a payment that a file corrects, and of a route's payment. A caller that has its share gets `over-quota`.

A message that ends a watch would need no such table. But it could be lost, and the client would then overrun its quota at the executor, which its payments need too.

## Cost

A caller that has asked for 5,462 transactions that have not run can ask for no other until some have, or their windows have closed. Several tokens together can still take nearly all the places.

## Tests

`OutcomeLookupsIT` failed before. `OutcomeLookupsTest` has the return of places. `scripts/gateway-crowd` has the flood.

The fix was later switched off, so that no look-up was charged. `OutcomeLookupsIT` and `OutcomeLookupsTest` both failed.

## Attempts to break it

Reading found nothing, and the flood of `scripts/gateway-crowd` was run again.
