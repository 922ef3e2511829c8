# B1021: a restarted executor judged one block's claims by a later epoch's keys

Found by three chaos runs in 150, as honest executors with different roots. Fixed.

`ClaimRules` noted the epoch before its block had begun, and so had the previous block's. That is harmless in a running ledger, since an opening block has no claims.
But a restored ledger starts out in the newest epoch. If its checkpoint lay before a charter that rekeyed or removed a member, that member's claims in the next block were refused.

The rules now ask for the epoch as each claim runs. Test: `ClaimRulesTest.theFirstBlockAfterARestartIsJudgedByItsOwnEpochsKeys`.
