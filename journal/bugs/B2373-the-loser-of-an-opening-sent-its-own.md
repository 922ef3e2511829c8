# B2373: a replica that lost a bulk's opening sent transfers without their route

**Fixed.** Found on real processes by independent testing, by a model. The fix of [B2043](B2043-a-replicas-lack-is-final.md) missed it.

Two replicas signed one bulk in a halt, and only the first had the route. Its opening won. The second then sent the direct transfers that it had signed beside its own opening, and the ledger refused them for good as `wrong-asset`.

A gateway now sends those transfers only if it has the receipt of its own opening. Otherwise it signs them anew, as for any begun bulk, which costs it a second signing.

Test: `InterbankIT.aReplicaThatLosesTheOpeningKeepsToTheWinnersRoutes` failed without the fix.
