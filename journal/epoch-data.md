# Epochs in storage and execution

## The problem

[The design](epochs-design.md) asks that a holder acknowledges at once in a new epoch, that an executor keeps its ledger in memory, that no batch is lost when
holders leave, and that retired keys mislead no follower. This is what was built, where it departs from the design, and what it costs.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How a layer enters | A new incarnation on the same disk; one verifier whose epoch changes under everybody; entering in place | In place. A new incarnation reloads the ledger, and makes a holder wait 35 s to be `ready`. A changing verifier lets a task sign under one epoch what it began in another |
| What is rebuilt | Reset each part's fields; rebuild the parts that belong to one epoch | Whatever takes pieces or answers clients is rebuilt under a `HostScope`, which silences the old parts' timers, tasks and sends. So no absence signed in the old epoch leaves in the new, and `storage.accept` hardly changed |
| Retired orderers' keys | The design: f + 1 present orderers name the end of each old segment. Or only hashes, down from the next opening block | Hashes. `HeaderWalk` existed, so there is no new message and no quorum to wait for, and a fork inside the old epoch cannot mislead either. Servers need not end segments at opening blocks. The price is that an ended epoch's headers are read before its blocks, and again for each factor of 16 beyond 65,536 blocks. That was not measured on a long chain |
| A follower that was misled before it had the handover | The design: it stops | It recovers. A holder follows again from block 0, and has deleted nothing, since only a present seal lets it. An executor restarts its log from the opening block, and halts only if it had finished a false block |
| Echoes of old blocks in the new epoch | Count them; ignore them | Ignored, and not sent. Newcomers whose logs all ended on a branch that lost could otherwise confirm it just after entering |
| How a newcomer confirms blocks | Poll for seals; hear the echoes and attestations | It hears them, so it runs the same code as a seated executor and is one fetch behind at the boundary |
| A leaver's pieces | Wait for holder and leaver as one source; take the leaver's as a bonus | A bonus. A lying leaver then cannot use up its successor's turn, and the fetcher's timeouts are as they were |
| The pace of copying | Repair's 64 MB/s; a rate of its own | 7 MB/s of pieces. A holder refuses one reader above 8, a refusal looks like a missing piece, and each would cost a rebuild of twenty times the bytes |
| What a leaving executor serves | Its state too; only its chain | Only its chain. Its successors had the results and key logs when they signed *ready*, and compute the rest |

The table of the window of payment keys is sized when a ledger loads. After a charter raises the capacity its chains are longer until the next restart, which changes no answer.

## What the simulator found

| Found by | The fault |
|---|---|
| Chaos with amendments | A rolling wipe across a boundary halted ordering ([B930](bugs/B930-ready-before-a-second-fence.md)) |
| The same | A wiped leaver of ordering said `ready`. Holders blamed a newcomer for announcing its repair |
| `FalseHistoryTest` | A holder whose false branch was higher than the opening block dropped that anchor, and never followed again |
| Reading that code | The same holder would have signed nothing until the true chain passed the false branch's date |

## The wait at a boundary

These are simulated times, from one run each of `./granary sim --load 15000 --weight 4 --duration 30 --faults FILE`. The file replaces `ordering:0-9`, `storage:0-19`
and `execution:0-3` at once. A newcomer shares its predecessor's link.

| Links | Liars | Worst second's p99, away from the boundary | At the boundary |
|---|---|---:|---:|
| No delay | None | 0.24 s | 0.94 s |
| 40 ms, 1 Gbit/s | None | 0.40 s | 1.02 s |
| The same | `stall` on `ordering:21-30`, `withhold` on `storage:0-19`, `false-root` on `execution:9-12` | 1.59 s | **3.09 s** |

**The last row misses the target of 2 s.** Every transfer was saved. The likely cause is that a transfer which has waited 1.5 s loses its batch, and starts again
among the same liars. That was not traced. Without the model of links and work, the same replacement costs a transfer at most 0.32 s, so the rest of the first row is
work or bandwidth, and which was not found out.
