# B2049: a request of nearly 8,192 bytes got `unanswered` at a busy gateway

Fixed. Found by independent testing of the gateway, by a model. It broke P18.

## How it showed

It settled at an idle gateway, and got 503 thirty times in a row beside 200 other callers.

## Cause

Claims share a signature, whose path grows with their number. The path took the transaction over the limit, and its failure also failed the claims after it.

## Fix

A transaction with no room for the path gets a signature of its own.

## Cost

One more signature for each such transaction.

## Tests

`ClaimSignerTest.aTransactionWithNoRoomForASharedSignatureGetsItsOwn` failed without the fix.
