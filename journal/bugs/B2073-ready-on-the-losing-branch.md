# B2073: during a fork, a holder said `ready` without pieces that it had signed for

Found by the simulator, with `--seed 70200008 --size between` at 936464d3. `SECURITY.md` had warned of it.

## How it showed

A holder had lost its database, and still owed six pieces. Ordering forked above block 109, below the sealed block 171. The holder took the later branch, forgot its repairs, and was `ready` at height 159.
Every executor had been sending it the seal of block 171.

## Cause

A holder took the orderers' word for which pieces it owes. It compared a seal with its chain only at the same height, and then only raised an alarm.

## Fix

- A holder is not ready while it knows of a seal that is off its branch. A sealed block that is higher than its own, and no later, is off it too.
- After a loss it is ready only once more than f executors have shown it a seal, and its chain is sealed as high as the highest of those. One seal would not do, since a liar may show one from before the fork.

Requiring seals at every start was rejected. A holder that has lost nothing has all that it signed for, and should not depend on execution.
So a holder whose old disk nobody has noticed, on a losing branch that names none of its missing pieces, learns of the fork only if it reaches an executor.

## Cost

A holder that has lost data stays `refilling` while execution is down. It signs meanwhile.

## Test

`ForkedOrderingTest.aHolderThatLostItsDiskIsNotReadyOnTheLosingBranch`.
