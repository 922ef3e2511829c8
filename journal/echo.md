# The echo

## The problem

Executors believed any finalization, and only orderers kept blocks. So eleven bad orderers could get two conflicting transfers saved with
every executor honest, since five and five fit in thirteen ([B75](bugs/B75-machine-snapshot.md)). Lost orderers took the chain with them. And a recovery could
take back blocks that executors had attested or indexed, which needed several special cases and still left
[B676](bugs/B676-given-up-blocks-in-the-index.md) and [B680](bugs/B680-an-attestation-of-a-given-up-block.md) open.

[The architecture](../docs/architecture.md#execution) has the rules that were built.

## The options

Only the chosen design was built. The others were judged on paper.

| Option | Verdict |
|---|---|
| Sync before attesting, and nothing more | No. Five and five still fit in thirteen, and a seal may have one honest signer, so a recovery would need all thirteen logs |
| A seal of nine attestations | No. It needs no further message, but every old receipt and verifier has five. The loser's blocks would still be attested and indexed. And saving would wait for nine *ledgers*, so one snapshot could stop it for minutes |
| Nine unsigned echoes before finishing | **Chosen.** No client changes, and a log is back seconds after a restart |
| Echo first, and apply afterwards | No. It needs no way to drop a block, but fetching and applying would no longer overlap the echo |
| Also end the block, with its hashing, before the echoes | Not now. It would hide 3.4 µs more for each transfer, but reads, snapshots and checkpoints all take the register for finished |
| Write the mark after the echo, or beside the sync | No. Either saves one sync. With the first, a copy that lacks the last echo can pass for the disk. With the second, a loss of power looks like a restore, at many executors at once |

## Where it departs from the proposal

- **A log may restart from any confirmed block, also a lower one that conflicts with it.** So a losing side joins the winner on a chain that
  stands still. Take two conflicting confirmed blocks, with the least sum of times of confirmation. An honest executor echoed both, so it left the
  first for a block that had been confirmed before the second. That is an earlier pair.
- **An echo carries the header,** not the height and digest. A log can then restart from it with no further request.
- **Only a block with its own finalization is echoed,** because ordering can start again only from one.
- **A block is logged before its time check, and only echoed after.** Peers' echoes are matched by digest. Counting their heights, as the old
  check did, would let a block from the future ride on the echoes of another branch. A tail that was never echoed gives way to any rival.
- **A lost log does not wait for the orderers' tip.** It echoes at once, and jumps if the tip is far.
- **Having block 0 does not end a loss.** Forking orderers could show each wiped executor a short chain, and an operator who wipes them in turn would
  then undo a confirmed block. The loss ends only once nine echoes since the start confirm the log. One of them is from an honest executor that remembers.
- **Ledgers read only the log,** the background replay too. No header walk is needed, and no fork can reach a gap in the archive. A replay waits for the log's gap to be filled.
- **A jump deletes no echoed block.** The backfill looks on its own disk first.

At the first upgrade the log begins at the checkpoint. Blocks that 0.2.0 ran above it rest on ordering alone until they are echoed.

## What it costs

`./granary sim --load N --links RTT:1000` at 31/60/13, in simulated time, against 9fc37213. Syncs take 1 to 4 ms. Runs last 15 or 20 s, with seed 1 unless there are three.
Loads over 5,000 use `--weight`, and runs with no round trip have links of 10 Gbit/s. Each cell has the median and the worst p99, in ms.

| Transfers a second | Round trip | Before | First build | Final | Median's growth |
|---:|---|---|---|---|---:|
| 5,000 | 0 | 175, 233 | 181, 237 | 180, 237 | 5 |
| 50,000 | 0 | 205, 264 | 213, 295 | 210, 269 | 5 |
| 5,000, three seeds | 40 ms | 314 to 315, 372 | 340, 398 | 338, 396 | 23 to 24 |
| 5,000 | 40 ms between four sites | 285, 350 | 316, 381 | 309, 374 | 24 |
| 15,000 | 40 ms | 322, 378 | | 345, 404 | 23 |
| 40,000 | 40 ms | 343, 401 | | 366, 425 | 23 |
| 50,000 | 40 ms | 355, 413 | 393, 456 | 387, 451 | **32** |
| 100,000, an overload | 40 ms | 6,349, 11,578 | 6,274, 11,407 | 6,337, 11,535 | none |

The floor is one message and two syncs, less the work that overlaps them. So the target of 25 ms holds up to round trips of about 40 ms, and up to the
bursts that the ledger is meant for. It is missed at 50,000 a second, for a reason that was not found. Executors use about 5% more processor at 5,000 a second.

Three changes lie between the two builds.

| Change | Gain by itself |
|---|---|
| Ask four orderers for each block, not two, since the ninth executor now sets the pace | 5 ms between sites, and none on even links. Orderers send 16% more |
| Report progress when a block is applied, not when it is finished | 2 ms at 50,000. The guess that back-pressure caused the excess there was wrong |
| The simulator charges half of a block's work before its echoes | About 2 ms at 5,000. **This is a change of the model, not of the product.** It had charged all work at the block's end, and so showed no overlap. In `LedgerCost zipf`, applying took 3.37 µs of thread time for each transfer, and ending the block 3.39 |

The log takes as much disk as an orderer's chain. `HeapRequirement` allows 256 MiB for the log's buffers, by counting their bounds. The trial of all bounds was not run again.

### On one machine

These are real processes at 31/60/13, on 32 AMD EPYC cores with only AVX2, in the order in which they ran. [The commands](figures-of-0.2.0.md#what-payment-keys-and-the-echo-cost) are with the summary.
The later commits have payment keys too, which this load does not use. Every transfer was saved, with no violation. 9fc37213 does not count late transfers.

| A second | Commit | Median, ms | Worst p99 | Late in a million | In own lanes | Cores: ordering, storage, execution, clients |
|---:|---|---:|---:|---:|---:|---|
| 15,000 | 9fc37213 | 1,605 | 4,816 | | 100% | 8.0, 6.0, 10.4, 2.9 |
| | f091b958 | 1,880 | 4,064 | 403,503 | 100% | 7.8, 6.1, 10.6, 2.9 |
| | 9fc37213 | 1,074 | 2,654 | | 99.8% | 8.5, 5.7, 10.0, 2.9 |
| | f091b958 | 1,237 | 3,330 | 73,106 | 100% | 8.2, 5.7, 10.4, 2.8 |
| | 9fc37213 | 1,064 | 2,934 | | 100% | 8.5, 5.7, 10.0, 2.9 |
| | f091b958 | 1,083 | 2,810 | 42,995 | 99.9% | 8.1, 5.7, 10.3, 2.9 |
| 3,000 | 9fc37213 | 352 | 668 | | 100% | 9.1, 4.8, 5.7, 2.4 |
| | 476c0e0f | 318 | 542 | 0 | 90% | 9.2, 5.4, 5.7, 2.1 |
| | 9fc37213 | 190 | 263 | | none | 6.3, 4.4, 4.5, 1.5 |
| | 476c0e0f | 198 | 410 | 0 | 1.5% | 6.7, 4.6, 5.0, 1.6 |
| | 9fc37213 | 193 | 323 | | none | 6.6, 4.6, 4.7, 1.6 |
| | 476c0e0f | 193 | 287 | 0 | none | 6.4, 4.4, 4.7, 1.5 |

At 15,000 both commits collapsed into the members' own lanes, even after 85 s of warm-up, and made 3 to 5 blocks a second in place of 10. The later commit's median was higher in each pair, by 18 to 275 ms,
but the ranges overlap, and an overload does not show what the echo adds. So the target is not shown at that rate.

At 3,000 the median of the three runs grew by 5 ms, as the simulator had said. The first two runs also fell into own lanes. In them the virtual processors waited 86 and 23 s for their host, against under 2 s in the others.

## What was tried on real processes

A 4/4/4 ledger of 9fc37213 had two executors stopped at different heights, and then all nodes. The new build opened it, saved a transfer, and its audit compared 431 roots.
Then all four executors' data was deleted, and saving resumed unaided.

## The executor's rules in 0.5.0

[**The echo**](echo.md) keeps a fork or a loss in ordering from undoing a saved transfer. An executor attests, archives, indexes and serves a block only once the block is confirmed.
Any two sets of nine share an honest executor, so only one branch is ever confirmed.

- An executor echoes only a block that extends its log and is dated at most 15 s ahead of its clock, or that five peers have echoed.
- It asks a peer for a block that the peer has echoed and it lacks. It serves the chain to anybody, as an orderer does.
- The log goes on while the ledger loads, lags, takes a snapshot or has halted.
- A log that is far behind, or on a losing branch, restarts from a confirmed block and fills in the gap from the top down.
  A block that was applied and then lost is dropped by reloading the checkpoint.
- After a lost disk or a wrong mark an executor echoes at once, and may restart from the orderers' tip. It counts as faulty until it
  has the whole chain, and nine echoes since its start have confirmed it.

Executors fetch and check batches in parallel, ahead of execution. While ordering stalls, they also fetch those of notarized blocks, and those with too few forwarded pieces. One task applies
a block's transactions, so a heavily used account causes no contention. A large block's lookups and hashing use several cores.

A restarted executor loads its whole checkpoint on all cores, and runs the few seconds of blocks after it again. While it is loading or behind, it keeps the forwarded pieces that it needs next.
It [replaces a forwarder](chosen-forwarders.md) that fails. It pauses forwarding while it has no room, or gets most pieces too late, so that its link carries each batch once.
