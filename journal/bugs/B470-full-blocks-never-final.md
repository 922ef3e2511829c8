# B470: full blocks were neither finalized nor nullified, turn after turn

Found by a developer who searched for attacks on the bound and had written none of its earlier fixes, in the simulator.

## How it showed

`flood-and-stall.csv` with seed 101, on three sites and with one member at nine tenths of its reservation, made a member wait 4.38 s. The bound allows 4.22 s.
Five honest leaders in a row got their blocks notarized, and none became final. The ten stalling leaders came next, so nothing was finalized for 2.8 s.

## Cause

Flooding members and the backlog kept blocks at 35 to 40 kB. Such a block takes two round trips on a fresh connection, and three on one that has lost a packet. So it reached one or more of the 20 honest voters after 120 to 150 ms.
With ten orderers abstaining, every honest vote is needed. Some voters then timed out and others did not, and the view often got neither a finalization nor a nullification.

A leader sent a small block only if it knew its parent's view to be nullified. Liars decide that by abstaining, so each next block was as large, and as late. Only a stretched deadline would have ended the run.

## Fix

`CertificateLimit` has two rules, which go by what is not yet final. A block is *large* if it fills over a third of the certificate.

1. Once a large block has a notarized child and is still not final, leaders fill at most two thirds of the certificate for a lap. That is 26 kB, and members' reservations need 20 kB a tick.
2. After two large blocks that are not final, the next fills at most a third.

These are the longest waits with `flood-and-stall.csv`, in seconds.

| Seed | 101 | 102 | 103 | 104 |
|---|---:|---:|---:|---:|
| The second rule alone | **4.3** | 3.0 | 3.6 | 3.1 |
| No large block on a large one that is not final | 3.6 | 3.1 | 3.0 | 3.0 |
| Both rules, as built | 2.6 | 3.1 | 2.8 | 2.8 |

The middle row was not kept, because it would also cut the blocks of a healthy network whose views follow each other without a pause.

## Cost

No message, format or rule for voting changed, and a network whose blocks are on time builds the same blocks as before. For a lap after a late block, a backlog has a third less room in each block.
A lying leader can bring that about in every lap, with a large block of its own. A batch that needs over two thirds of a certificate for itself waits meanwhile, or until [its holders have signed it alone](B340-a-lone-dear-batch.md).

## Tests

`LargeBlocksTest` has a case for each rule, which fails without it, and one that shows that nothing is cut while blocks become final. Three more fail if three large blocks may come in a row, if the lap is shorter, or if a block counts as late before it has a notarized child.

## Attempts to break it

[The fourth search](../attack-search.md#the-fourth-search) ran partly on this fix. A lost packet can still delay a block of any size beyond δ, and then costs an honest turn. Nothing here was run on real processes.

On real processes, a tester then tried 24 members that flooded or hoarded, with blocks that may never have been large enough. With the limit forced on in the simulator, the longest wait was 3.8 s.
