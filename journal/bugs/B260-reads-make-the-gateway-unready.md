# B260: one caller's flood of reads made `/ready` say 503

Found by a developer or a reviewer during the fixes. Which of them was not recorded.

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

512 probes beside such a flood still got the next one a 503, which is [B392](B392-probes-beside-reads.md). Under a flood of statements, on a machine with four times more work than cores, the gateway once proved nothing for 5 s, and [said so](../gateway-access.md#with-the-limits-on-strangers).
