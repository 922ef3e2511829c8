# B2041: a retried bulk's transfers were refused though their route had the money

Fixed. Found by independent testing of the gateway, by a model. It broke P14.

## How it showed

A gateway was killed half way through 10,000 routed transfers. At a sibling, hundreds ended as `refused:no-route`, and the route still held their sum.

## Cause

The open transfers came from one height and the route's balance from a later one, so those that settled in between counted twice.

## Fix

Before `KeyedCall` sends any rejection, it looks its keys up again at the height of all that the client has read. If one has been used, the attempt is made anew. That serves every payer, which a check in the gateway would not.

## Cost

An attempt that rejects something waits for one more read of the log.

## Tests

`PaymentKeysTest.nothingIsRejectedForABalanceThatAlreadyCountsAnOpenKeysPayment` failed without the fix.
