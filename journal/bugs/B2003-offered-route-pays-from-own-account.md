# B2003: an offered route paid out of the paying bank's own account

Found by independent testing of who may do what, by a model.

## How it showed

A bank kept all its accounts under one key, as is the default. Another bank offered it a route whose `in` was the offerer's account there, and whose `out` was the first bank's own stock of the offerer's money.
A customer's 900.00 came out of that stock, the offerer's gateway was never asked, and the offerer withdrew what had gone into `in`.

## Cause

The payer checked only that both accounts had one owner, which they had: itself. Its signature for the customer then covered the second leg too.

## Fix

Between two banks, no key may sign for both legs. The owner had always refused that, and the payer now makes the same check, `Route.requireSeparateFrom`, on the very keys with which it is about to sign.
So it covers routes that were added earlier, and accounts that are rekeyed later. `route add --gateway` also refuses at once if the folder has a key of `out`.

Checking before each payment whether the folder has such a key was rejected. A local network derives keys by account, and would have missed a payer's key on another account.

## Cost

None.

## Tests

`InterbankIT.anOfferedRouteNeverPaysOutOfThePayersOwnAccount`. Before the fix it emptied the bank's stock.
