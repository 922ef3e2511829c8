# B240: some attacks still break the bound on the wait

**Open.**

## How it showed

After [B58](B58-hoarding-members.md) was fixed, `searched-one-machine.csv` on three sites gave a member at nine tenths of its reservation a wait of 7.0 s
in the simulator, where the bound allows 4.22 s. `searched-void-and-hoard.csv` with seed 2 gave 4.28 s.

At `edb24957`, after later fixes of the view's deadline and of the client, the first gave 5.6 s with seed 1 and 4.8 s with seed 2. In both runs the longest wait
was that of a member with an ordinary load, and not the heavy one's. The run of 7.0 s did not recur, so these two were traced, block by block.

## Cause

Room in the certificate is shared in turns, and is not reserved as weight is. Liars kept 300 to 600 thin batches waiting, so three blocks in four were full.

1. **A lane's oldest batch can be passed over without limit.** This is the main cause. Turns go by usage, and never by age. A batch that missed the block
   of its tick needs a quorum of signatures for itself. Its lane's younger batches go in cheaply, on the signatures of other lanes, and that raises
   the lane's usage, so that its turn does not come. With seed 1 a batch that was certified at 1.9 s was ordered at 5.4 s, behind younger ones of its own lane.
   The heavy member's batches waited in the same way, for up to 2.4 s, and neither its reservation nor a window held any of them back.
2. **Junk makes honest leaders miss the deadline.** They fill their blocks to 39 kB. While ten orderers were silent, five such views in a row gave no block.
   Later ones were notarized too late to be finalized, so that no block with batches became final for 1.8 s.
3. **Usage lags.** It counts only final blocks, so it stood still for those 1.8 s. And when the attack begins, the liars have used nothing.

`searched-void-and-hoard.csv` with seed 2 gave 4.6 s at that commit, for another reason. Its ten slow leaders took 3.0 s, where the bound allows them 2 s,
and their views grew from 250 to 370 ms. Honest leaders' full blocks had been late before that, so the deadline had probably stretched, though the trace did not record it.

Lying holders can also have junk [billed too little](B62-billed-padding.md#attempts-to-break-it).

## Fix

None yet. Two changes to the ranking of lanes helped, and are in [B62](B62-billed-padding.md). Letting one lane's oldest reserved batch take any room that is left,
before the spare is served, changed nothing. Aggregate signatures would make a certificate small whatever liars do.

The most promising fix is to **give half of the certificate out by age**. In a trial, `BatchSelection` first took the reserved batch that had waited longest, with
all that shared its signatures, again and again until the certificate was half full. Lanes with more than twelve batches waiting were left out of that pass.
In a second trial those lanes could also add no signatures once the certificate was half full, so that junk did not fill the blocks.

| Longest wait in seconds | As it is | By age | By age, and no filling with junk |
|---|---:|---:|---:|
| `searched-one-machine.csv`, seed 1 | 5.6 | 3.8 | 3.3 |
| The same, seed 2 | 4.8 | 3.6 | |
| The same, seed 3 | | 3.5 | |
| `searched-void-and-hoard.csv`, seed 2 | 4.6 | 4.6 | |

Neither was kept. The first is not enough, as the last row shows. The second may help there, but was not tried, and no other test was run on either. Liars can choose to keep twelve dear batches waiting in each lane, and would then get that half of every block, ahead of honest lanes.
So the pass needs a gate that liars cannot choose, such as the room that the lane was lately billed for, and then a fresh search.

## Cost

None.

## Tests

`HeavyMemberTest` is marked as expected to fail.
