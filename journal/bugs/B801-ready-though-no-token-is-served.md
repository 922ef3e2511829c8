# B801: `/ready` was 200 while every token got 503

Found by polling both while two of four orderers were paused. From 15 s on no token was served, and `/ready` still said 200.
A replica whose clock is wrong by that much is in the same state for good, so a load balancer would have kept sending it payments.

## Cause

Tokens need a log of revocations that is dated within 15 s of the gateway's clock. The probe asked only whether executors still answer.

## Fix

The probe and `granary_gateway_ready` share one list of obstacles to paying, which now has that rule.

## Tests

`GatewayKeysIT.aGatewayThatServesNoTokenIsNotReady`.
