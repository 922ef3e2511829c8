# B3225: a return in a `camt.053` never had its payment's `EndToEndId`

**Fixed** within one statement. Found by independent testing of what the code assumes about other programs, by a model, on real processes.

A return had `NOTPROVIDED`, even with the reference `E2E-4711 // paid twice`. Accounting programs match a return to its payment by that id.

**Cause.** The reference was split with the payment's name still in front of it, which is longer than an id may be.

**Fix.** The name is taken off first. If the payment is in the same statement, the return has that payment's id, whatever its own reference says.

**What is left.** A return of a payment from before the period has the id only if the returner wrote it. Filling in a return's reference by default would change what its signer signs, and what a retry under an old key is compared with.
`RtrInf` still has no reason, since the ledger knows none, and the parties keep the roles that they have in the return.

**Cost.** `Ustrd` no longer begins with the payment's name, which `RtrInf/AddtlInf` has.

**Test.** `SettlementIT`'s `racingReturnsAddUpToThePaymentAndEveryFormOfStatementLinksThem`.
