# B2573: a gateway whose key was replaced blamed the ledger

**Fixed.** It is what B2544 left. Found on real processes by independent testing of that fix, by a model.

`/ready` said that the ledger had halted or the clock was wrong, and the client's own explanation was shown nowhere. `/ready` now adds it to whatever it reports about the ledger. Other routes still give only the symptom.

Test: `ReplacedGatewayKeyIT`, which failed without the fix.
