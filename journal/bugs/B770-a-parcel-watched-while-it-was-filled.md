# B770: transfers that joined a parcel after a late absence never got an outcome

Found at full size, after two thirds of each layer had been down for longer than an id lives. It is fixed.

## How it showed

About 300 transfers had no answer six minutes after every node was `ready`, though they had settled. Callers had retried expired ids.

## Cause

An id is expired once five executors say so, and the other eight answer later. If the caller has retried meanwhile, such an answer
finds the retry in a parcel that is still being filled. `askAll` then had `RepeatedWatches` split that parcel into parts, once and for
all. Whatever joined it afterwards was in no part, so only the first executor was ever asked about it. That is too few for an expiry,
and for anything if that executor is silent.

## Fix

Nobody is sent a queued parcel or asked about it, and `Parcel` throws if that is tried. A late absence only marks the parcel, which
goes to every executor at its launch. A late result for a queued parcel no longer counts as a sign that earlier parcels are being hidden.

## Cost

None.

## Tests

`RetriedExpiredIdsTest`. Every chaos run now ends with callers that retry expired ids and never time out, and every third seed from 120
has them during the faults too. Before the fix, 5 of the 6 seeds of `ChaosRunTest.everyRetryOfAnExpiredIdInAStormGetsAnOutcome` failed.
The old workload missed the bug because it retried at random moments, and almost never within the 20 ms for which a parcel lingers.
