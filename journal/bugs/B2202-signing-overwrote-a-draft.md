# B2202: `trade sign` wrote an old draft over a newer one

First noted by reading, and shown on real processes by independent testing, by a model.

## How it showed

While `trade sign` waited for its yes, another party signed the file, and that signature was lost. Or the draft was renewed and settled, the file became the lapsed draft again, and a second renewal paid twice.

## Cause

`sign` wrote back what it had read before the question.

## Fix

`trade sign`, `netting sign` and `trade renew` lock the file, read it again, and refuse another body. A signature is added to those that are there by then. A new draft is created only if its name is free, atomically.

A lock file beside the draft was rejected, since it would stay in the parties' shared folder. A read-only draft can take only a shared lock, so its signers can still race between that read and the write. `route add` and `remove` have the same kind of race, and were not changed.

## Cost

None.

## Tests

`SettlementIT.signersWhoSignOneFileAtOnceLoseNoSignature`.
