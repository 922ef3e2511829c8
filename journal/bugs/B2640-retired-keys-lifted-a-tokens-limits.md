# B2640: retired executors' keys lifted a token's limits

**Fixed.** Found by independent testing on real processes, by a model.

## How it showed

Two of four executors were replaced. With their old keys, a token for one account with a ceiling of 10 had the gateway sign a transfer of 400,000,
and the release of its lender's lien. The gateway had the handover. That broke P60.

## Cause

`/v1/drafts/sign` took an asset's scale, an account's asset and a hold's terms from the draft's own proofs, since those facts never change. But a proof of an ended epoch may be forged.

## Fix

`Draft.confirmedBy` gives out a proof of an ended epoch only once the ledger has borne out those facts, with an account's member and an asset's issuer. The gateway reads every draft that way, to sign or to explain it.
So does `trade submit`, which says what has settled in the proofs' words.

The check is made at each look-up, and not once over the proofs that the words use. A token's limits ask for the proof of a hold that the draft places itself, and the words do not.

| Other option | Why not |
|---|---|
| Refuse drafts of an ended epoch | Every charter would void the drafts that are being signed |
| Put fresh proofs in their place | The answer would show balances that the token may not read, and the parties could change |

`netting sign`, `trade renew` and a route's owner already go by what they read themselves. `trade show`, `trade sign`, TypeScript's drafts and the console check a draft offline, and can only warn.

## Cost

For a draft of an ended epoch, one read for each record that it names, so in a halt it gets `unanswered`. Other drafts cost nothing.
If the ledger has forgotten its hold, the gateway answers `unknown-hold`, since forged terms might be those of a hold that is yet to be placed. `trade submit` then tells its outcome without the words.

## Tests

Four of the five tests in `ForgedDraftsIT` failed without the fix. The fifth signs and settles a true draft from before the charter.
