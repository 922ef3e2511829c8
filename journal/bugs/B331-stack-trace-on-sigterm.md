# B331: a node that is probed while it stops logs a stack trace

Found by the check of the promises on real processes.

## How it showed

In `scripts/nemesis`, on `637b3980`, two executors logged "Failed to register an accepted channel", with a `RejectedExecutionException` and its stack trace, just after SIGTERM.
The check asks each node's `/ready` twice a second, as a load balancer or Prometheus would. Both nodes exited with 0, and lost nothing.

That breaks P20, which allows no stack trace in a log, and the clean stop of P72.

## Cause

`OperatorHttpServer.close` shuts its event loop down while the port is still open. A connection that is accepted in the loop's last turn cannot be registered, and Netty logs that.

## Fix

The listening channel is closed first, and a bind that is being retried is given up. The port for peers is already closed in that order.

## Cost

None.

## Tests

`OperatorHttpServerTest.aNodeThatStopsUnderItsCallersLogsNoStackTrace` stops a node up to 80 times while four callers keep connecting.
Before the fix, in two trials of 40 stops, on 32 cores and on two, nine stops showed the trace each time.

## Attempts to break it

A second reader found nothing by reading. The bind, its retry and the closing all run on the one loop, so no port opens after it.
