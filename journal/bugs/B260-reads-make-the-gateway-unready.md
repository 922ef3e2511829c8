# B260: one caller's flood of reads made `/ready` say 503

## How it showed

On a very busy machine, `scripts/gateway-crowd` sent reads on 1,000 connections. The gateway went on proving them, and paying, but all five probes got 503. A load balancer would have taken it out.

## Cause

The probe's read waits in the client's one queue, behind the 512 that a caller may have.

## Fix

Any read of the present state that is proven while a probe waits counts for it.

## Cost

Such a probe is answered only when its own read ends, or after 4 s.

## Tests

`GatewayReadinessTest.aFloodOfReadsThatAreProvenDoesNotMakeTheGatewayUnready`, and [the same flood](../gateway-access.md#measured).

## Attempts to break it

The flood of reads was run again.
