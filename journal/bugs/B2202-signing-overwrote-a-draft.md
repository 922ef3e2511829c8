# B2202: `trade sign` wrote an old draft over a newer one

First noted by reading, and shown on real processes by independent testing, by a model.

## How it showed

While `trade sign` waited for its yes, another party signed the file, and that signature was lost. Or the draft was renewed and settled, the file became the lapsed draft again, and a second renewal paid twice.

## Cause

`sign` wrote back what it had read before the question.

## Fix

`trade sign`, `netting sign` and `trade renew` lock the file, read it again, and refuse another body. A signature is added to those that are there by then. A new draft is created only if its name is free, atomically.

That left the signers of a read-only draft to race, which is [B2390](B2390-signers-of-a-read-only-draft.md).

## Cost

None.

## Tests

`SettlementIT.signersWhoSignOneFileAtOnceLoseNoSignature`.
