# B16: a conflict advised a new key, and showed its rival's place as its own

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A caller that chose its own id, and whose retry differed from its first try, got `refused:conflict` with `retry: new-key`, although the first had paid.
`transfer --json` gave a conflict that was never ordered the height and position of the other transaction.

## Cause

The catalogue gave every refusal the same advice. The command printed the place of whatever receipt came with the answer.

## Fix

Only a refusal that has used up its id has `new-key`. `conflict`, `wrong-key` and `unknown-origin` have the new advice `look-up`, since another body may have run under the id.
The command gives such a conflict a null place and a field `rival`, and the gateway marks it `displaced`, also in a bulk without proofs.

## Cost

`retry` has a fourth value, which a caller must handle.

## Tests

`GatewayIT.aConflictDoesNotSayThatNothingWasPaid` and `SettlementIT.aConflictThatWasNeverOrderedHasNoPlaceOfItsOwn`.

## Attempts to break it

By reading only. The TypeScript client and the console never read `retry` or `displaced`: they judge by the proof. `transfer --json` keeps its four fields.
`key-reused`, 401 and 403 still say `corrected` to a retry of what has paid. That is safe for a caller that keeps its key, as the manual demands. The OpenAPI description did not say so, and it and the detail of `key-reused` now do.
