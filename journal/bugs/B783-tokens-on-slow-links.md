# B783: on very slow links a gateway serves no token

Fixed. Found by the ordeal `slow_network` of `scripts/nemesis`, on a saturated machine.

## How it showed

Every message took 2.6 s. For the 240 s that this lasted, each try to pay got 503 `unanswered` after 2.03 s. The same key paid within a second once the links were fast.
Release 0.2.0 paid with 3.7 s on every link, and P18 promises progress up to 4 s. No answer was wrong.

## Cause

There were two, and the first hid the second.

1. A gateway served a token only while its view of the revocations was at most 15 s old by ledger time. At 2.6 s a message, seals arrived 18 to 20 s old.
2. With that mended the payment ran, but every retry with `wait=10` still ended in 503. A retry asked an executor for the receipt, and then the chain and storage for the transaction: three round trips, or 16 s.
   The gateway had signed that transaction itself, and had forgotten it with the 202.

## Fix

`MAX_AGE` is 40 s: the 30 s for which a read accepts a seal, and the 10 s for which a view is used. So a token is served whenever a payment could be signed. The cost is that `token revoke` waits 40 s
before it vouches for every replica. A healthy replica still stops serving within a block. Measuring the age from the executors' tips, by a steady clock, would by estimate need eight delays, which is no less.

The gateway also keeps the transaction of an unknown outcome among its recent ones. A retry at another replica still needs a `wait` of six delays.

## Tests

`RevocationTest.aTokenIsServedOverTheSlowestLinksThatCarryReads`, and `scripts/nemesis/run --out DIR --minutes 0 --cuts --stories none --ordeals slow_network`.
