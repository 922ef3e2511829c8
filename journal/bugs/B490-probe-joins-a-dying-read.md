# B490: a probe got 503 at once if the read that it joined timed out

Found by a reviewer who was trying to break an earlier fix.

## How it showed

By reading the fixes of [B260](B260-reads-make-the-gateway-unready.md) and [B392](B392-probes-beside-reads.md), and then in a test. One caller's flood of reads can keep the probes' shared read waiting for its whole 5 s.
A probe that came just before the end got 503 a moment later, unless another read was proven in that moment. `docs/gateway.md` promises 200 if one is proven in the probe's first four seconds.

## Cause

A probe ended with the read that it had joined, however old that was.

## Fix

A probe that still has time when that read fails joins the next one, which outlasts it.

## Cost

While the ledger is silent, every probe that finds room to wait takes its 4 s, where some were answered sooner.

## Tests

`GatewayReadinessTest.aProbeThatJoinsAReadJustBeforeItsTimeoutHasItsOwnFourSeconds` failed before.
