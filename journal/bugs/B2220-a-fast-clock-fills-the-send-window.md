# B2220: with a fast clock, early transactions fill a gateway's send window

**Open.** It is what the fix of [B2005](B2005-send-token-stops-all-payments.md) left, and was noted during that work, by a model.

## How it showed

In the simulator, a client's clock was a minute fast. It was given a window's worth of transfers dated a minute ahead. A timely transfer then had no outcome within its five seconds. With a right clock it settled.

A gateway sends for all its callers through one such client. The case has not been run on real processes.

## Cause

`EarlyTransactions` goes by the later of the local clock and the ledger's time, so that an executor cannot hold transactions back with old seals. What it lets go too early cannot run yet, and keeps its room in the window.

## What is left to try

No fix has been tried. Transactions that are due only by the local clock could be limited to a part of the window. Old seals would then slow a client, but not stop it.

## Test

`WrongClocksTest.earlyTransactionsKeepNoTimelyOneWaiting` is expected to fail. Its first case, with a right clock, is the control.
