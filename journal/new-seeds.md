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
