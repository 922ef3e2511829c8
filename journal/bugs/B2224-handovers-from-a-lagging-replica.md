# B2224: a lagging replica listed too few handovers

Suspected from reading by independent testing of the clients, by a model, and then shown by a test.

## How it showed

A gateway that could reach no node answered `/v1/handovers` with 200 and what it happened to know, against P6.
By reading: behind a load balancer, TypeScript gets a proof of a new epoch from one replica and such a list from another. It then throws `GatewayLiedError`, though nobody lied.

## Cause

[B2040](B2040-reads-missed-saved-payments.md) made every read of the ledger wait for the present height. This route reads only the gateway's own memory, so it was missed.

## Fix

The route first proves a present seal, as `/health` does. That takes the seal's handovers.

Having TypeScript retry after `unknown-epoch` was rejected. A proof of absence names no epoch, so it would still look forged, and the list is also saved for `verify --handovers`.

## Cost

One read for each list. In a halt the route answers 503, like every other read.

## Test

`GatewayAccessTest.aGatewayThatCannotKnowThePresentEpochListsNoHandovers` failed without the fix.
