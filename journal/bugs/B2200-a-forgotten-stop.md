# B2200: a recovery that was not forced lost a saved transfer

Found by independent testing of lying nodes and members, by a model. Fixed.

A member gave an agreed stop to two of four executors, and kept their reports. One of the two lost its disk, forgot the stop, and became `ready`. The ledger saved a transfer.
The member then added a false report from its own executor, and the plan read as safe. All four executors signed it, although it gave up blocks that they had attested. With no liar, the same followed if all executors lost their disks after the stop.

**Cause.** A report promises to echo nothing more, and outlasts the disk that holds the promise. Executors never compared a plan with their own logs.

**Fix.**

- A stopped executor passes the stop on to its peers each tick, so it reaches one that was left out or has lost its disk.
- A report is `whole` only once n − f executors have passed the stop on. Too few are then left to confirm a block, or to make a lost log intact.
- An executor refuses any plan that gives up a block which it knows to be confirmed. The members then draft a new stop.

We rejected refusing a plan that gives up a block which was merely echoed. Honest stragglers and silent liars could then leave a plan half adopted, and every later round must repeat that plan.
Asking peers for the stop before a lost log becomes intact is not enough, since those that answer may be the ones that never had it.

**Cost.** An executor of an earlier release passes no stop on, and counts one from a peer as unexpected. So upgraded executors give `whole` reports only once n − f of them are upgraded.
If a forced or stale plan is adopted by more than f executors and refused by more than f, the ledger stays halted, where it used to lose the transfer.
[B2222](B2222-a-stale-plan-is-repeated.md) completed the fix, and added its rules to `recovery.pml`.

**Test.** `ForgottenStopTest`, whose three cases fail without the fix.
