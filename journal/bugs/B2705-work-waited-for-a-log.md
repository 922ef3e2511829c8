# B2705: work waited for a log, with no bound

**Fixed.** Found by a model, on unchanged processes.

**Cause.** A log line was printed on its caller's thread, which may be a node's main loop or its shutdown hook. Each request at a gateway waited for its line in the access log.

**Fix.** In a node, a gateway and `follow`, one thread writes standard error from a queue of 1 MiB. A request waits 500 ms for its line, and no longer than its own wait for a signature's. `/ready` is 503 once a write has taken 5 s. The access log is written on real threads, since a virtual one that hangs in a file keeps its carrier. SIGTERM ends a node or a gateway after 20 s at most.

**Limits.** The JVM prints its own rare warnings directly. A gateway reads a token's file for each request, so a volume on which even reads hang still holds up requests with a token.

**Tests.** `StandardErrorTest`, `BoundedStopTest`, and `AccessLogTest.nobodyWaitsForADiskThatHangsAndTheLinesAreWrittenAfterwards`.
