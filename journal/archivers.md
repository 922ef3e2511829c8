# Archivers, and executors that stop growing

## The problem

Every executor kept everything, which is 13.3 GB a day. Nothing may be deleted by age alone, and every old answer must stay the same beside four lying archivers.

## Decisions

**Pruning is a field of the charter.** It names seats and not a number, since a ceremony orders the seats by the members' names. A ledger that does not prune has no bytes for it, so every earlier hash stands.

**What is pruned is the gap that a snapshot leaves.** Every reader already knew that gap, and so did the backfill. An executor that becomes an archiver just fills it. A floor of its own in each reader was the plan.

**Deleting and not fetching are separate.** A node deletes only on the fresh word of more than f verified archivers, which have filed the volume and read it back. It stops *fetching* by age alone, which destroys nothing.

| Option for a wiped executor | Why not |
|---|---|
| Wait for the archivers' word | One silent archiver of five would make it fetch ten years |
| Take the floor that more than f peers announce | A restored node would then delete on old news, perhaps the last copy |

**Blocks go on the archivers' word too,** and not on the holders'. Archivers keep every block, so one rule serves for all kinds of file.

**An absence is signed after reading the id's whole window from the peers.** It needs five signatures, and there may be one honest archiver. The search checks each record against the node's own history, and stores nothing.
At 15,000 a second a window has about 300 MB, by estimate. So clients ask only archivers about an old id for the first three rounds.

| Option | Why not |
|---|---|
| Every executor keeps the id index | It grows by 1.6 GB a day |
| Keep one hash of each period's sorted ids | Archivers would need a second index, since theirs depends on a secret seed |
| The client checks the window itself | A proof of expiry would change its format |
| Nine archivers | They would take 2.0 times the transactions' bytes, against 1.1 |

**An indexer that is no archiver drops its whole index.** Its rows by account are not ordered by time, so they cannot be cut at a height. It waits until more than f archivers have the index too.

**A checkpoint's head outlasts its file.** A wiped archiver takes a checkpoint only if five peers name its head, and it has only four fellow archivers.

**A charter waits for every new archiver,** as it does for a newcomer. An executor keeps everything while such a charter is pending, and for three minutes more, since its signature still counts then.

**A gateway asks an archiver for an old transaction.** A body names its signers, so the body's hash and true signatures prove it. Recent transactions still come from the holders, which keeps a gateway's failover off the executors.

**A start remembers which checkpoint files no peer had.** It used to ask for each again, one in a tick, before it was `ready`.

## Figures

These are single runs of 4/4/4 real processes, on four cores of a machine at a load of 60 to 150.

**Bytes.** `bench --archivers 2 --keep 5 --keyed` ran for twelve minutes, so pruning began after about seven. The figures are MB at the end, and the archivers also had the index.

| | Archiver's files | Another's files | Its database |
|---|--:|--:|--:|
| 1,400 a second, volumes of 512 blocks, before space was asked back | 151 | 3.7, level | 200, still growing |
| 700 a second, volumes of 128 blocks | 103 | 6.6 to 7.7 | 86 to 93 over the last 2.5 minutes |

That is too short to show that the database stays level. In the simulator its count of rows does. An archiver's files are unchanged, so five take 1.1 times the transactions' bytes by [the generated day](measuring-age.md#a-days-bytes).

**A ledger of 0.4.0** with 26 keyed requests, a bank file and a paid run was upgraded and pruned. One ordinary executor was then rolled back and the other wiped, and an archiver's file was damaged.
With one archiver killed and the gateway's caches deleted, every key, the file, the run and a statement gave their original answers. The audit reached the sealed root from the packs.

**A start** was timed once, with `scripts/measure-age years --volumes 30000`. An executor was `ready` 0.1 s after it worked, where that had taken 61 s.
It was `ready` after 20.0 s, against 15.3 s with 100 volumes, **which misses the target of 20%.** The machine was far too busy to tell age from noise, and ten years' 385,000 volumes were not tried.

**The simulator** ran 120 chaos seeds from 50,000,000, of which three in ten prune. Three failed. One was the checker's fault, described below. The other two were [bugs in reading the packs](new-seeds.md#four-failures-that-had-no-cause), and lost nothing.

## Wrong guesses, and what failed

- A floor was to leave its files listed, so that they read as lost. Unfiled rows below it then had no such protection, and the list grew for ever. Now a read below a floor throws.
- Deleting unfiled rows did not ask the database for their space. With a short `--keep` most results go before they are filed, and the first real run's database went on growing.
- The simulator's checker counted archivers' words as they were sent. A liar's are changed on their way, so seed 50000162 failed on a correct deletion. It now counts them as they arrive.
- A timer of its own for the archivers' notices shifted every simulated run. `CheckpointFilesTest.anExecutorThatCouldNotWriteOrRepairOneIsNotReadyUntilItHasIt` then failed, because the node was `ready` 11 ms after its restart, before it had read the damage.
  That is allowed since [`ready` and `verified` parted](ready-and-verified.md), so the test passed by luck. The notices now use the node's tick, and the test has been [replaced](replaced-tests.md#two-tests-that-passed-by-luck).

## Limits

- With exactly five archivers, one that is silent stops all executors' pruning.
- An executor keeps the id window, so a `--keep` below five minutes does not shorten that. It keeps up to one file of each key log besides, and a head for each checkpoint.
- The list of refusals, which only the upgrade of a gateway from 0.2 reads, needs five archivers.
- An executor that has pruned cannot replay. It waits for an archiver to do that.
- A search among real processes was not timed, and no full-size network has pruned.
- Dated keys were not built, so a gateway with an empty cache still reads its whole key log, from an archiver.
