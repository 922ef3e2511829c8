# B742: of 32 accounts that were opened at once, 31 were refused

Each request read the member's next number from the ledger, which does not count openings that are on their way. `AccountNumbers` now reserves a number
for each request in progress, and gives it back if the request fails. Two gateways can still choose one number. The loser's refusal then
[passes its key on](../gateway-keys.md), and it chooses again.

Tests: `GatewayIT.accountsThatAreOpenedAtOnceGetTheNextNumbers`, `ReplicasIT`.
