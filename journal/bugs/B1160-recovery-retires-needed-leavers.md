# B1160: a recovery retired leavers that still had the only pieces

**Fixed.** A key was a leaver for one epoch. That is safe for an ordinary charter, since nodes sign *ready* only once they hold all earlier epochs' data. Nobody signs *ready* for a recovery.
So if ordering was lost soon after storage nodes had been replaced, the old ones said `retired`, served nothing more, and `amend --recover` deleted their disks. Saved transfers' batches that the newcomers still lacked were gone.

It was found by reading. `Epoch.predecessors` now carries the leavers of storage and execution through any number of recoveries.

Test: `UnluckyAmendmentTest.leaversThatAreStillNeededOutlastTwoRecoveries`. Before the fix, each of its seeds left an ordered batch with no piece.
