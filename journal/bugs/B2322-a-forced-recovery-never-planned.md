# B2322: `recovery stop --force` made no plan while ordering went on and an executor was silent

Found by independent testing of recoveries, by a model.

## How it showed

After a stop, one executor of four lost its disk, and another was down. The command ran out of its three minutes. With `--without` for the silent one, the same three gave a plan.

## Cause

A forced plan waits for a search for the last block that enough logs share. Stopped logs still grow, and the search went up to their newest blocks. A silent node makes each poll take two seconds, in which new blocks came, so there was always a further height to ask about.

## Fix

The search goes no higher than what more than f logs held when a plan was first asked for, which is after the 10 s in which they take every final block. The base may still be higher.

The highest log was rejected as the bound, since a liar names its own. So was the height that n − f logs held, since one of them may still have been catching up.

## Test

`RecoveryTest.aPlanCanBeForcedThoughOrderingAddsBlocksFasterThanTheMembersAsk` failed without the fix.
