# B507: a repeat of a paid payment was called another payment

Found by a tester of the clients and connectors, on real processes.

## How it showed

A paid payment of a `pain.001` was sent again in a new file, dated tomorrow. The answer was `DU04`, "another payment", and not `AM05`. A sender that believed it would give the payment a new id, and pay twice. That broke P67.

## Cause

It is a rest of [B95](B95-paid-payment-rejected-for-another-reason.md). A payment with a later date, or one that the ledger does not support, was rejected before its transfer had been made out, and so equalled no other.

## Fix

The transfer is made out first, and compared whatever else is wrong. If an account or the amount cannot be made out, the code stays `DU04`, but the text no longer says that it is another payment.

## Cost

The debtor's account is read for such payments too.

## Tests

Since [B751](B751-next-months-rent-was-paid.md), whose test covers both, such a repeat gets `DU04` with the words "this or another payment".

## Attempts to break it

On real processes, a tester then tried later dates, cheques and conversions. That held, but the fix had caused [B558](B558-a-postponed-payment-was-sent.md).
