# B3225: a return in a `camt.053` never had its payment's `EndToEndId`

**Fixed.** Found by independent testing of what the code assumes about other programs, by a model, on real processes.

A return had `NOTPROVIDED`, even with the reference `E2E-4711 // paid twice`. Accounting programs match a return to its payment by that id.

**Cause.** The reference was split with the payment's name still in front of it, which is longer than an id may be.

**Fix.** The name is taken off first. The return has its payment's id, whatever its own reference says.
A payment from before the period ran within its id's window, so `PaymentHistory` reads the account's proven entries of that window. It reads in pages of 5,000, and no entry twice.

**Options that lost.** Filling in a return's reference by default would change what its signer signs, and what a retry under an old key is compared with. It would not help the returns that exist, either.

**What is left.** `RtrInf` still has no reason, since the ledger knows none, and the parties keep the roles that they have in the return.

**Cost.** `Ustrd` no longer begins with the payment's name, which `RtrInf/AddtlInf` has.
A statement that returns earlier payments takes up to one more read for each, and one for every 5,000 entries that the account had in those five-minute windows. Other statements take none. That was not timed on a busy account.
If a read is not answered in time, the statement fails, and never comes with another id. The command gives each read its own timeout. The gateway gives all of them the request's, and a smaller `limit` leaves fewer to do.

**Tests.** `SettlementIT`'s `racingReturnsAddUpToThePaymentAndEveryFormOfStatementLinksThem` and `aReturnHasTheIdOfAPaymentFromBeforeThePeriod`, and `PaymentHistoryTest`. The last two failed with the earlier reads taken out.
