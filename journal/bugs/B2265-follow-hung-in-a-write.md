# B2265: `follow` could hang in a write to a database that had stopped

Fixed. Suspected from reading, and then shown by a test, by a model.

## How it showed

A message that was larger than the sockets' buffers went to a server that read nothing. With a timeout of 1 s, the write had not ended after 30 s.
A follower would have said nothing, and not connected to a standby. No entry is lost by that.

## Cause

The driver's `socketTimeout` covers only reads.

## Fix

`TimedSockets` closes a socket whose write outlasts that timeout, and `follow` takes that for an outage.
A watchdog that aborts the connection was rejected, since closing a TLS socket waits for the write that is stuck.

## Cost

A timer for each write, which was not measured.

## Test

`DatabaseUrlTest.aServerThatReadsNothingIsAnOutage` failed without the fix.
