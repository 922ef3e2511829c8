# B17: in TypeScript, a read after `receipt()` could lack that payment

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

The client verified a payee's receipt, and then accepted from a lying gateway a balance from before that payment.

## Cause

`receipt()` was the only method that did not raise the floor. It did not check the floor either, although its answer holds the account as it stood under a seal.

## Fix

It raises the floor to the height of the account's seal or of the entries, whichever is higher, and refuses an account from below the floor.
By reading, every other answer with a height already raised the floor in both clients.

## Cost

None.

## Tests

`receipt-floor.test.ts`. Its first case is the one that showed the bug, and failed before the fix.

## Attempts to break it

On a real network, a new client called each method once. All ten that ask a gateway in TypeScript raised the floor, and `floor.test.ts` keeps that check.
So did thirteen calls in Java, in a run by hand, among them `wholeState`, a statement of no account and `PaymentFile.fetch`. An `expired` answer has no height, and raises nothing.
