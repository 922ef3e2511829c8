# B3227: by its guide, TypeScript called the practice gateway a liar after it had paid

Found by independent testing of the guides as a new user, by a model.

## How it showed

With `member: 40`, a transfer from member 40's account was paid, and the answer was `unknown` with `GatewayLiedError`.

## Cause

The guide said that the option is the payer's member. It is the gateway's, which is 44 on a local network.

## Fix

The guide says so. `/v1/token` gives the gateway's member, and the client asks once before its first keyed call. If the numbers differ, it sends nothing, and the cause gives the right number.

## Options that lost

Believing whichever member the gateway names would bring back B2380.

## Cost

One request for each client. A gateway of release 0.5 does not give its member, so there the call still pays, but its error names both numbers.

## Tests

`payers-member.test.ts` has a case that fails without the fix.
