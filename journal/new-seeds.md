# New seeds for 0.5.0, and an attempt to make pruning lose a piece

*Written by a language model that had written none of the code that it judged.*

## Four failures that had no cause

Each had passed on later code, which shows nothing, since any change gives a seed another story. So each was replayed where it failed, and then with one candidate fix alone.

| Failure | Cause | Shown by |
|---|---|---|
| Seed 50000146 on `8bf4e115b`: a holder never packed a volume | A shard's parts were dropped unless they came in order, so the holder waited 10 s again and again. It had all its pieces, and nothing was lost | It passes with `ShardAssembly` of `2f5aa50c5` alone, and still fails with that commit's other fix. Planted as `shard-parts-joined-as-they-come`, with a new test |
| Seed 50000160 on `8bf4e115b`: an executor stood still | It got a batch from the packs, and never handed that to its checkers | It passes with `afterUnpacking` of `2f5aa50c5` alone. Planted as `unpacked-batch-never-checked` |
| `EveryLieTest` missed `sign-without-storing` on `191d9b86e` | None of the 33 requests for pieces went to a liar | [The test was wrong](replaced-tests.md#two-tests-that-passed-by-luck) |
| `CheckpointFilesTest` passed only by timing | It demanded of `ready` what only `verified` promises | The same |

## Trying to make pruning lose a piece

**It could lose blocks, though no batch.** [B3150](bugs/B3150-holders-replaced-before-packing.md) left a pruned volume's blocks on the archivers alone. New seeds found it. The reading of the rule that came before them had missed it,
because it asked who may delete, and the hole was in who may stand in for a holder that is deleted.

These doubts came to nothing, by reading:

| Doubt | Why not |
|---|---|
| Liars vouch to only 20 honest holders, and hide the floor from the rest | Those 20 have packs and manifests, and the rest keep their proofs |
| Holders and executors judge an opening block's certificate by different epochs, so a real batch is hashed as zeros | An opening block has no batches |
| A database with a floor meets older files, or the reverse | A proof file goes only beside a sound pack and manifests, and only on a verified holder |
| A newcomer has no piece of a wrongly coded batch | It keeps all 20 that prove it, with their paths |
| Archivers vouch without having filed their key logs | They are verified, so they have the rows, and a replay gives them again |

A throwaway storm then ran on `d646c3b9c`, with four or six holders, a wrongly coded batch, and at six a holder that vouched for everything to half of the nodes. It took four random steps: all holders wiped, rolled back, half restored or rotted in turn,
with full disks and power cuts; all replaced, with each leaver deleted as it retired, and sometimes with pruning ended; or all orderers wiped in turn. At the end all executors were wiped, and replayed the ledger.
All 141 seeds passed. On `dae879ecd`, 2 of 16 failed, as B3150 does. **It was not run at 60 holders, nor on real processes.**

With [B3152](bugs/B3152-verified-waited-for-later-gaps.md)'s change, the first 36 passed again.

## The counts

**4,719 new seeds ran, of which 2,202 were on the frozen code. That misses the 5,000 that were wanted.** The machine was busy with other work. Each row is `./granary sim` at mixed sizes, with seeds from 70000001, unless it says otherwise.
Sweeps that were stopped count only the runs that had ended.

| Code | Seeds | Failures |
|---|--:|---|
| `dae879ecd` | 1,380 | Four of [B3150](bugs/B3150-holders-replaced-before-packing.md), and one of [B3151](bugs/B3151-ready-before-the-floor-was-synced.md) |
| `dae879ecd` with those two fixes and a few other commits | 400 | None |
| `d646c3b9c` | 377 | None |
| `d646c3b9c`, only seeds that prune, at 4/4/4, from 71000000 | 183 | None |
| `1de86810d` | 177 | None |
| `7d555eddc` | 2,202 | One of [B3152](bugs/B3152-verified-waited-for-later-gaps.md), and one of [B3153](bugs/B3153-a-newcomer-blamed-for-its-leaver.md) |

All seven failures were in ledgers that prune, and none was a wrong answer. No sweep ran after the last two fixes.
