# B2050: `/ready` was 200 while nothing could be paid, and a stream fell silent

Fixed. Found by independent testing of the gateway, by a model. It broke P59 and P57.

## How it showed

With two of four storage nodes paused, `/ready` stayed 200. A stream that was opened half a minute into a halt said nothing for 20 s.

## Cause

An idle ledger seals blocks without storage, so a fresh read does not show that it can save. The stream's check of its token waited for all of the request's time.

## Fix

A probe also needs a quorum of storage nodes to have answered within 15 s, and not as halted. Counting links was rejected, since a paused node keeps its links. Going by failed payments was too, since a balancer sends none to a gateway that is not ready.

The check of a token waits 2 s for a newer view.

## Cost

A gateway has one more link to each storage node, and asks each for its status every 5 s while it is probed.

## Tests

`GatewayKeysIT.aGatewayIsNotReadyWithoutAQuorumOfStorage` and `RevocationTest.aTokenThatCannotBeConfirmedIsNotKeptForAllItsWait` failed without the fix.
