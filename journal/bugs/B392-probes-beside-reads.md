# B392: strangers' probes beside a flood of reads made `/ready` say 503

Found by a developer, while fixing another bug.

## How it showed

By reading the fix of [B260](B260-reads-make-the-gateway-unready.md), and then in a test. While the probes' own read waited behind a flood, strangers sent 512 probes. Every further one got 503 at once, though reads were being proven.

## Cause

A probe for which there is no room is told whether an answer was proven in the last 5 s. Only the probes' own reads counted for that.

## Fix

Each probe notes the count of all proven reads, and the time. If the count has risen since a note of less than 5 s ago, that serves too.

## Cost

None.

## Tests

`GatewayReadinessTest.strangersProbesBesideAFloodOfProvenReadsDoNotMakeTheGatewayUnready` failed before. It also shows that a read of unknown age counts for nothing.
