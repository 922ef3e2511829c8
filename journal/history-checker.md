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

## The side load

| Question | Options | Chosen |
|---|---|---|
| Which accounts trade | The load's own, so that one replay judges everything, at 15,000 transfers a second through a slow model; or their own | Their own. Plain transfers keep their fast replay, and only the simulator moves rows that are busy |
| Which feeds | All 45, which is two entries for every transfer, or 10 MB of record a second at 15,000 | Three, of the members that manage the traders' accounts. They have both kinds of entry, so they tie the two replays together |
| When a hold expired | Ask for every block's time | Run only the blocks that some answer showed. The feed shows those with an expiry |

It found nothing wrong with the ledger in: 50 s on the small network with kills, wipes and three lies; 40 s at full size and 3,000
transfers a second, with four false keepers, a killed leader and six wipes; the small campaign's `execution-false-entries` and
`wipe-all`; and runs after the demo with a frozen row, a rekeyed one and holds that expired meanwhile.

**The checker itself was wrong once.** It compared the final register with the end of its replay, but feeds are followed past the
height of that register, and a hold that expired in between was reported as lost, in three runs. It now compares at the register's
height, and demands that no trade lies above it. The same three records then passed.

## The checks

The numbers are those of [the promises](../docs/promises.md).

| Check | Demands |
|---|---|
| *one-outcome* | P22, and no `expired` if the run ended inside the id's window |
| *one-transfer-to-a-place*, *real-time-order* | P3: each transfer has its own place, above every height seen before it was sent |
| *id-used-once* | P23 and P24 |
| *right-verdict* | P25, by replaying the receipts from the opening balances |
| *nothing-lost*, *money-conserved* | That replay ends in the final balances, with the same sum |
| *right-read* | Each read equals the replay at its height |
| *read-your-saves*, *fresh-read* | No read is below a height that its member had seen, or that another had seen 35 s earlier |
| *same-roots* | P4, for executors that never told `false-root`. The final balances must be under such a root |
| *no-quorum-no-save* | Nothing is both sent and saved from 2 s after a layer lost its quorum, until it returns |

With a [side load](../docs/bench.md#the-side-load), the checks down to *fresh-read* judge that too: its refusals' reasons, the whole final register, and P27. Three more apply:

| Check | Demands |
|---|---|
| *whole-feed* | Each page goes on from its cursor with no gap or repeat, and has the right length and count |
| *right-feed* | P33: exactly the entries that the receipts and expiries call for, each following from its account's last |
| *right-statement* | P34 |

An `unknown` trade ends the side load's replay at the height seen when it was sent, and an unserved feed ends the checks of it and its statements. The summary counts both, and the campaign allows neither.
