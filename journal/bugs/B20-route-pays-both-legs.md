# B20: a route's owner could be made to pay both legs

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A caller with a route's token named one of the owner's other accounts as the payer, and only the route's key as a signer. The owner signed, and within five minutes
put that account under the route's key. Its one signature then paid both legs.

## Cause

`RouteSigner` checked that the payer shared no key with the route at that moment, but not that the body needed the payer's signature.

## Fix

The body must name enough of the payer's present keys. Every key that a body names must sign, so no later rekey lets it run without that payer's consent.

## Cost

None. A payer always named its own keys.

## Tests

`InterbankIT.aRoutesOwnerDoesNotPayBothLegsFromAnAccountThatItThenPutsUnderTheRoutesKey` makes the attack on a running ledger. Without the fix, both of the owner's accounts lost 1.00.

## Attempts to break it

By reading only, and nothing was found. The body needs the payer's signature whatever is rekeyed afterwards.
