# B2005: a token that may only send stopped all of a gateway's payments

Fixed. Found by independent testing of who may do what, by a model. It broke P63.

## How it showed

It kept 100 transactions waiting whose claims were ten minutes old. The operator's transfer got 202 for as long as that lasted.

## Cause

The ledger drops a transaction with no result if its id or its claim is out of date. The client looked only at the id, so such claims filled its one send window. Their watches at the executors were charged to nobody.

## Fix

A transaction takes room in the window only while both its id and its claim can run. Before that it is held back. Afterwards its outcome is only asked for, apart from those whose ids have lapsed, because it has no answer until its id does.

A submission now takes one of its caller's places for look-ups, and keeps it while its watch may last.

A share of the window for each caller was rejected: it would slow a lone caller, and would not help a Java program. A gateway whose clock is fast still sends early by that much, and a caller can keep the window full with such transactions.

## Cost

A caller with some 5,400 signed transactions of unknown outcome gets `over-quota`.

## Tests

`GatewayKeysIT.claimsThatCannotRunNowKeepNoOtherPaymentWaiting` failed without the fix.

What it left was [B2220](B2220-a-fast-clock-fills-the-send-window.md).
