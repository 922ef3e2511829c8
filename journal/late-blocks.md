# Blocks that are only late

## The problem

On separate machines, ten stalling orderers kept everything from becoming final for 2 to 4 s at a time, and transfers waited up to 9 s. The simulator had shown 2.2 s.
Three honest orderers had lost up to half of their processors to their hosts. While liars abstain, a block needs all 21 honest votes, so it was notarized only after everybody had given up on it.
Such a block cannot be finalized, and the deadline took ten seconds to stretch. `scripts/faults/slow-honest-orderers.csv` reproduces this, by delaying what three honest orderers send by 90 ms.

## The options

| Option | Verdict |
|---|---|
| A longer deadline for all | Rejected on paper. Every faulty leader gets all of it |
| Lengthen it after a few failed views | Rejected on paper. Ten liars in a row then cost 3 s and not 1.8. Waiting for f + 1 failures takes 2 s |
| A longer deadline in a few views after each finalization | Rejected on paper. Liars renew the allowance by finalizing empty blocks at the last moment |
| **A voter that has voted for the block waits 3δ more, and passes its piece on** | Built |

The pieces are what keeps liars from using the extra time. If more than f honest voters wait, their pieces rebuild the block for all, and it is notarized two message delays later. Otherwise more than f vote to nullify, and that ends the wait.
Only a block that some honest voters refuse, for instance at the edge of a window, makes the others wait in vain. Each voter does so at most twice in f + 1 views, which allows liars three such views in a run.

## What it gains and costs

These are single simulated runs of `scripts/attacks`, with seed 1.

| Attack | Median, ms | Longest, ms | Late in a million |
|---|---|---|---|
| `slow-honest-orderers`, 6 s | 5,172 to **755** | 6,365 to **1,428** | 1,000,000 to **0** |
| `ten-leaders-in-a-row`, 7 s before and 5 s after | 510 to 489 | 2,040 to 2,101 | 1,065 to 9,572 |
| `ten-half-shown-blocks`, 5 s, which is the new lie `stall/part` | 727 | **2,602** | 108,198 |

So a liar that shows its block to just eleven voters gains about 50 ms a turn. The stated bound grew by 0.8 s, from (19 + 4k)δ to (25 + 5k)δ. We took that, because the old bound assumed a δ that small shared machines do not keep.
On separate machines the runs of failed views were then gone, but the same attack took 16 s on noisier hosts, for lack of [room in the certificate](leaders-and-backlogs.md#what-is-left).

No scripted liar plays the refused block. `LateBlocksTest` imitates it by losing the pieces. A slow voter that has not voted by its own deadline still gives up, and liars that abstain from finalizing then keep that block from being final.

## Shorter turns, which we did not build

Each faulty turn costs 177 ms, and honest turns after a failed view took 66 to 95 ms in the simulator. So we looked for a shorter deadline first. All of this is on paper.

| Option | Why not |
|---|---|
| Give up after 2δ if nothing of the block has come | A liar sends one piece, and has its 3δ again |
| A deadline that follows the measured delay, about 115 ms here | It saves 0.35 s in a run of ten. But a sudden delay within δ then fails f + 1 honest turns, and real machines needed more than 150 ms, not less |
| A shorter deadline for a leader whose last turn failed | Liars stay just inside the deadline, or behave until they strike |
| Propose before the nullification has formed | The last leader can notarize its block at the deadline, and so spoil the honest turn |
| Later leaders send their blocks ahead | Each notarized block of a liar makes them all stale |
