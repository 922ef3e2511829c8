# B2300: a gateway with a slow clock refused a statement's period

Fixed. Found by reading during independent testing, by a model, and then shown by the test below.

A `from` that the ledger had passed got 400, because it lay ahead of the gateway's clock. It is now in the future only if the ledger's time says so too, as for an id in [B2033](B2033-slow-clock-calls-a-paid-key-a-mistake.md). That refusal now costs a read.

Test: `SpoiledRepeatsIT.onAWrongClock` failed without the fix.
