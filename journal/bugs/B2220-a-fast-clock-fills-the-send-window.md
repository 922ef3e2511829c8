# B2220: with a fast clock, early transactions filled a gateway's send window

Fixed. It is what the fix of [B2005](B2005-send-token-stops-all-payments.md) left, and was noted during that work, by a model. It broke P63.

## How it showed

In the simulator, a client's clock was a minute fast. It was given a window's worth of transfers dated a minute ahead. A timely transfer then had no outcome within its five seconds. With a right clock it settled.

A gateway sends for all its callers through one such client. The case has not been run on real processes.

## Cause

`EarlyTransactions` goes by the later of the local clock and the ledger's time, so that an executor cannot hold transactions back with old seals. What it let go too early could not run yet, and kept its room in the window.

## Fix

A transaction counts in the window only once the seals show that it is due. Those that are due only by the local clock share a room of their own, as deep as the member's reservation, and the rest of them wait. So a fast clock cannot fill the window, and old seals cannot hold back a member within its reservation. A client that has seen no seal yet treats all its transactions so.

| Rejected, and not tried | Why |
|---|---|
| Going by the seals alone | A new client's first seal may be a liar's, or a lagging executor's |
| A part of the window for such transactions | A narrowed window can be one transaction wide |
| Taking them out of the window when their receipts are late | A caller could keep sending new ones |

## Cost

Twice a reservation's depth can be in flight. A new client that begins with more than that depth holds the rest until it has a seal, and for at most as long again, or a second. Early transactions are still late, so they can move a client with a fast clock to its own lane.

## Test

`WrongClocksTest.earlyTransactionsKeepNoTimelyOneWaiting` failed without the fix, for a client that had seen a seal and for one that had not. A first version let the second room exceed a block's weight, which `FailOverTest.backlogWaitsInTheClient` caught.
