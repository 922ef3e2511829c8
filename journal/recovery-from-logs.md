# Recovery from the executors' logs, and storage under a fork

The joint recovery that this describes has been replaced by [a change of epoch](epoch-recovery.md).

## The problem

Only orderers kept blocks. If two thirds of them lost their disks, the survey could at best show that nothing was missing, and otherwise the ledger was halted for good ([B40](bugs/B40-restore-from-backups.md)).
It needed an answer from all 73 storage nodes and executors, and failed if five executors had restarted. Holders also deleted by finalizations, so a fork could delete the data of the branch that was saved.
Executors now sync each block and echo it before any of them attests it. This entry is about what ordering and storage make of that.

## Finding the base

| Option | Why, or why not |
|---|---|
| The highest tip among nine answers, with a walk of headers down to the others | One liar can name a true final block and withhold its ancestors, so the survey would have to fetch and check them all |
| The highest block on any log or orderer's disk | It keeps blocks that had no effect, and needs the old reports of held chains, with all their cases ([B510](bugs/B510-named-block-passed-over.md), [B525](bugs/B525-bridged-finalization-forgotten.md)) |
| **The block on which nine intact logs end** | Chosen. Executors fetch what their peers echo, so honest logs converge by themselves. Nine echoers and nine answerers share five, so the base extends all that was attested, and five honest executors serve it. No walk is needed |

The base must have a finalization of its own, since an orderer's head always has one. So executors echo only such blocks.
A wiped executor must not count: with all logs lost, nine would agree on block 0. `spec/check base-of-lost-logs` prints that run.

## Going on from it

Every orderer is put in one state: the base as its head, no votes or certificates, and a gap below. The gap is filled from the top down like any other, and executors are asked if no orderer serves it within 2 s.
An executor's answer counts only by the hash of the block above. Taking its higher finalizations too was considered, and would let one lying executor bring back a block that was given up.

The first plan let orderers vote again in the views above the base, as the old recovery did. But an executor that was silent may hold a finalization of such a view. It would then have true evidence of double votes
against 11 or more honest orderers, and `status` would count them as faults for ever. Nullifications of those views conflict with the old votes in the same way. So a recovery passes over 2^24 views by a number on each disk,
and the checkers now hold orderers to their votes across it.

A mistake in the procedure can now cost only a halt. That made `--never-restored` needless. The reports, and the notes that cancel an abandoned try, stay: they are what keeps a mistake from forking ordering, until epochs replace them.

## Deleting under a seal

A holder lists a passed piece as expired on its disk, and asks one executor after another for a seal, at most twice a second and only while it has such pieces. It deletes if the sealed block is among the last 4,096 that it followed.

| Option | Why, or why not |
|---|---|
| Executors push seals to all holders | 780 messages for each round, although a healthy ledger has almost nothing to delete |
| Keep passed batches in memory until a seal comes | Storage must not wait for execution, so that memory has no bound |
| Unlist a piece when a later branch names it | One more write for every ordered batch. Emptying the list when the holder changes branch leaks a few pieces once, and costs nothing otherwise |

A holder that has followed blocks above the base now notices that while it runs, and not only at a start.

## The checks

Under a fork the simulator's checkers take the chain from what honest executors attest, so the model, the receipts and the pieces are judged by the checkers that existed.
Before the echo, 8 of the 9 cases of `ForkedOrderingTest` failed with two attested branches. So did 9 of the first 60 chaos seeds, of which about a third end in forks. The ninth case is about deletion.
The planted bug `attested-without-echoes` keeps that shown.

With the echo, and before the payment keys were merged, 1,400 small chaos runs and 150 of middle sizes had 987 forks. In 136 runs honest executors echoed different branches, and 116 runs ended halted. Two runs failed, both in the harness:
a timer of the first storm fired in the second, and called an orderer honest whose key was in use. `AllOrderersWipedTest` passed on 150 seeds.

## What is left

- A holder that followed a block which was given up follows the whole chain again before it signs. If the executors stopped before the orderers, that is every holder, and the pause grows with the chain.
- If an executor with a later block returns between the survey and the first new block, the logs can split so that no nine agree. The ledger then halts, as after any such fork, and nothing resumes it before there are epochs.
- A holder on a losing branch keeps every piece, but does not repair those of the winner, and may say `ready`.
