# B22: `/ready` could be made to fail, and `HEAD /ready` was always 200

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

Some 300 connections that asked for `/openapi.json` and never read made a load balancer get 429. A probe with `HEAD` got 200 from a gateway whose ledger was silent.

## Cause

The probe shared its places with everything else that needs no token. Javalin answers `HEAD` on any `GET` route with 200, without calling it.

## Fix

`/ready` takes no place, and its connection stays among those that can be evicted, so a flood of probes costs only the flooder's own connections.
Every `GET` route's handler also serves `HEAD`, with the same admission. The stream answers 405.

## Cost

A probe's time is no longer in the histogram of requests.

## Tests

`ReadinessTest`.

## Attempts to break it

A flood of probes broke it: see [B128](B128-flood-of-probes.md).
