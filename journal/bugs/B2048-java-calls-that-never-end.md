# B2048: Java calls never ended after a rejected task, or on a closed runtime

First noted by reading, and shown on real processes by independent testing, by a model.

## How it showed

A `SigningQueue` whose pool had once rejected a task signed nothing more. A client that was made on a closed runtime outlasted every timeout.

## Cause

`LingeringQueue` stayed marked as scheduled. The client's timeouts ran on an event loop that had stopped, and nothing ended the client.

## Fix

A rejection fails the requests that wait and clears the mark, also when it comes after the linger, and for `ClaimSigner` too. A closed runtime closes any later client, which ends without its loop if it must.

## Cost

None.

## Tests

`SigningQueueTest.aRejectedTaskFailsItsRequestAndNoLaterOne` and `GranaryClientTest.aClientOnAClosedRuntimeEndsItsCalls`.
