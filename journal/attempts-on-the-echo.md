# Attempts on the echo

A tester who wrote none of [the echo](echo.md) or [the recovery](recovery-from-logs.md) read both for the likeliest faults, and tried them in the simulator and on 4/4/4 real processes.
No attempt saved two conflicting transfers, lost a saved one, deleted a saved piece or took back an attestation.

## What broke

All five bugs lie around the echo, and four need a branch that was given up. The earlier tests gave up one second of blocks at most, and never recovered from a fork.

| Bug | Effect |
|---|---|
| [B840](bugs/B840-a-lost-log-named-its-tip.md) | A reader's floor could be below a saved transfer |
| [B841](bugs/B841-holders-waited-on-a-given-up-branch.md) | After a recovery, nothing was saved for as long again as the executors had been down |
| [B842](bugs/B842-two-branches-on-one-orderer.md) | The manual's cure for a fork stopped every orderer |
| [B843](bugs/B843-the-survey-named-no-absent-executor.md) | Operators were not told which executors to keep stopped |
| [B844](bugs/B844-a-floor-from-a-given-up-branch.md) | One liar could stall all reads after a fork |

## What held

| Attempt | Where | Result |
|---|---|---|
| Chaos seeds 100,000 to 101,499, before the fixes | Simulator | No violation |
| Seeds 101,500 to 102,499, after them | Simulator | One report, which was [a fault of the checker](bugs/B845-a-header-taken-for-a-piece.md) |
| A key that only the losing branch used, and one from before the fork, after the ledger drops its unfinished block | `ForkTest` | The same roots and key log as the others |
| A disk of another chain, with and without a log, and a restart after the halt | `ForkTest` | It halts each time, and answers no read |
| Under 300 keyed transfers a second: all executors wiped, two killed just after, one restored beside one without a mark, and one paused while another restarts | Real | All 59,785 were saved, and saving resumed unaided. The checker reported two units that the tester had moved by hand between accounts 1 and 2, and nothing else |
| One executor paused while another is wiped, and a peer's mark copied over an executor's own | Real | Saving resumed, with no halt and no fork alarm |
| Under 200 keyed transfers a second: all executors killed, all orderers wiped, one executor left down, and `node recover` killed at its first `fsync`, `fdatasync`, `rename` or `pwrite` and run again. Then all of it lost and recovered a second time | Real, after the fixes | All 9,002 were saved with no violation, and the audit matched from block 0 |
| A false finalization planted by backfill, answers about ids from an unfinished block, deletion around a holder's rewind, and memory or reads that one peer can cause | By reading only | Nothing found |

Clocks were not changed on real processes, and a kill stood in for a loss of power.

## What is left

Only the third point was seen in a run.

- One faulty node can split the logs just after a recovery, with a final block that was given up. The ledger then halts for good if no nine agree. The stop that comes with epochs would end this.
- An executor whose last blocks came under a bridge never asks for their own finalizations. If ordering dies just then, it differs from its peers in a survey until it is restarted.
- While a rival branch is still lower than the executors' logs, they raise no fork alarm, and `status` shows them as `behind`.
- A holder on a losing branch stays there if the winner is higher and its next megabyte of blocks is all older. The manual's wipe cures that.
