# The history checker and the campaign

## The problem

The simulator's checks were written beside the code that they check, and `audit` runs the executors' own rules. Neither
would notice a promise that everybody had misread in the same way. So the history checker was written from the promises and
the file formats alone, without reading the layers or the client. [docs/promises.md](../docs/promises.md) lists its checks.

## Choices

The alternatives were rejected on paper; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| How to check the order | A search for a legal order, as linearizability checkers do: exponential in what is under way, which here is thousands | Each receipt names its place, so sort and replay |
| A transfer with no answer | Assuming that it did not run raises false alarms. Ignoring its accounts blinds the checker to the hottest ones | A range of balances from the first height that it could have reached. Where it is the only doubt at an account, the final balance decides it |
| When a quorum is gone | From the fault's start to its end: striking and releasing many processes takes time, during which the ledger may rightly save | The benchmark now also records when the last node had been struck and when the first was released |
| When the next fault begins | At fixed times: too short on a slow machine, where a node still healing puts the layer over its limit, and wasteful on a fast one | When every node is `ready`. A lie lasts until it has been told |
| Accounts that run dry | A small opening balance under Zipf's law: a hot account is paid as often as it pays, and drifts away from empty | Sixteen accounts that pay only each other. About 4% of all rows are then refused for lack of funds |

## Measured

All on a shared 32-core machine with a load average between 50 and 250, so the times say little.

- A made-up record of 15 million transfers on 2 million accounts took 21 s to check.
- Two bugs were planted together in real nodes, and `--only no-quorum-ordering` was run on the small network. With ordering's
  quorum one short, 3,400 transfers were saved during the outage, and *no-quorum-no-save* failed. With funds refused 20,000
  units too early, *right-verdict* failed on 9 of 5,549 transfers. The audit agreed with both, as it must.
- On the small network at 500 transfers a second, all five parts passed the first time, in 2 to 4 minutes each.
  A wiped storage node is the slow step, at about 40 s.
- The short campaign passed in 2 minutes, and in 9 when it was confined to two cores that other work was using too.

## A wrong guess

Scenarios first followed each other without a pause. `no-quorum-ordering` then showed a 99th percentile of 33 s beside a gap of
6 s, probably because its last transfers were caught by the next outage. There are now 2 s of calm between scenarios.
