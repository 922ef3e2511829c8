# B326: `/ready` misses its five seconds beside strangers on a starved machine

Found by the check of the promises on real processes.

## How it showed

In `scripts/nemesis`, on `4a2c7f4e`, 300 connections with no token each asked a gateway for `/openapi.json` 60 times, and read nothing. The gateway had no ledger.
Two of twelve probes beside them took 5.53 and 5.17 s, where P65 promises 5. A third took 4.84 s. The twelve probes with no strangers took at most 4.36 s.
A process of its own took the time. The machine had 32 cores and a load of about 80 to 170.

## Cause

The gateway's log has 3.8 and 4.0 s for those two, so the deadline of [B200](B200-ready-misses-its-five-seconds.md) was kept. It begins when the probe's head has been read, and leaves one second for everything else.
Here that took 1.7 and 1.1 s. The probe's connection is accepted, read and written by the same threads as the strangers', and the pause of [B312](B312-refusals-take-the-processors.md) holds back only refusals.

The case was repeated with the gateway on two busy cores, and the probe took 6.3 s. The kernel takes 2.8 MB for a connection that reads nothing, so the gateway wrote 12,120 whole descriptions, and 1,065 MiB lay unsent.
Each was read from the jar and logged. The limit on requests in progress did not apply, since none had to wait until its socket was full. The probe's connection waited behind them before its head was read.

## Fix

`StrangerLimits` serves requests with no valid token in turn, 200 a second in all, before anything else is done for them. A probe takes no turn. Such a connection is closed after 16 answers, which also bounds pipelined probes.
Every connection's send buffer is 256 KiB, whoever calls. In the same case the gateway then wrote 824 descriptions, 66 MiB lay unsent, and the probe took 4.2 s, as it did alone.

The deadline stays at 4 s, since a shorter one would turn true answers into 503. But a probe now says 200 after one second if any read has been proven by then, where it waited for its own read or its deadline.

## Cost

Strangers can slow the loading of the console, by up to 5 s for each file that waits for another, and have it refused if they share its address. A load balancer that keeps its connection must open a new one after 16 probes.
One connection carries at most about 5 MB/s over a round trip of 50 ms.

New connections and their TLS handshakes are still taken as fast as they come, and so is a probe on each. They cannot be told from a load balancer's.

## Tests

`StrangersTest` counts the answers on one connection and on all, and `GatewayReadinessTest.aProbeDoesNotWaitForItsDeadlineOnceAnothersReadIsProven` has the early answer. They fail without the fix. No test has the send buffer's size.
The story of `scripts/nemesis` was told once more, at a load of about 110, and the probe beside the strangers took 4.02 s. `scripts/gateway-crowd` has [the floods](../gateway-access.md#measured).
