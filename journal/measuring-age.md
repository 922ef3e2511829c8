# Measuring an old ledger

## The problem

Records are kept for ten years, and the ledger had run for a day. Earlier figures came from [single holders](packs.md#figures) or [layers without storage](closed-history.md#figures), and their generators were not kept.

**Two changes below were measured, and then reverted:** listing files without syncing every folder, and ignoring liars' announcements of repair. Neither had been through a fault test.
The figures were taken with both, so the release's start on an old ledger is slower, and liars can still slow its repair tenfold. Reverting the commit "Leave out the faster listing and the repair's new pacing" brings them back.

## The generator

`scripts/measure-age` founds a whole network with history already in its files. Every signature is true. The holders' own writer makes the packs, and an executor's own ledger, archive, index and filing make the rest,
on ports that take no time. It writes no attestation files and no checkpoint files. Twenty thousand tiny volumes took 21 s and 1.3 GB.
Letting real nodes convert a generated database would have needed less code, but over an hour for each ledger, by estimate.

Every run below is a single one, on a 32-core machine that other work kept at a load of 25 to 160. Times are therefore rough, and those of syncs say nothing about age.

## Many volumes

**Ten years' 385,000 volumes were not reached,** since they need 25 GB. Each volume here has one block and one transfer, at 4/4/4 under 1,000 transfers a second.

| Orderer, holder, executor | 100 volumes | 20,000 |
|---|---|---|
| A restart works after, s | 3.1, 3.7, 5.4 | 3.0, 3.5, 4.1 |
| It is `ready` after, s | 3.1, 39.1, 5.4 | 3.4, 39.4, 10.1 |
| Resident, MB | 210, 222, 508 | 229, 228, 604 |
| p99 of a sync, ms | 16, 20, 22 | 5, 5, 8 |
| A wiped node works after, s | | 3.0, 4.4, 4.5 |

After each wipe a peer was stopped, so that the quorum needed the wiped node. All 74,732 transfers were saved, the slowest in 1,195 ms.

The executor's late `ready` would have been two minutes after ten years. Listing its files made four syncs for each folder of a thousand, in case a crash had interrupted a publication there.
A marker among the drafts now names the one folder that can need it.

| With the marker: orderer, holder, executor | 100 volumes, on a busier machine | 100,000 |
|---|---|---|
| A restart works after, s | 6.9, 7.2, 10.3 | 3.5, 3.7, 5.6 |
| An orderer and an executor are `ready` after, s | 6.9, 10.3 | 4.2, 18.3 |
| Resident, MB | 211, 223, 499 | 226, 225, 518 |
| p99 of a sync, ms | 45, 47, 47 | 5, 5, 8 |
| A wiped node works after, s | | 2.7, 4.3, 4.4 |

The load may have ended before the restarts did. During the wipes all 74,732 transfers were saved, the slowest in 993 ms.
An executor's listing now takes 32 µs a file, against 75. **Its `ready` still misses the target of 20%,** and would come after nearly a minute at ten years.

## Bad sectors

A young 4/4/4 ledger with volumes of four blocks lay on a disk in memory that was 90% full. One node of each layer had a sector zeroed in one file of each kind. There was no file of keys yet.
The orderer had repaired its file after 8 s, the holder its two after 39 s, and the executor its six after 42 s. None replaced another file or its database.
With a sector zeroed in the database's log, the orderer and the holder salvaged and were `ready` after 6 and 40 s. The executor reported no damage, presumably because that sector had not been synced.
The script waited for it until the disk filled. It now strikes a table file and makes a file of keys, and has not been run since.

## A day's bytes

A mean volume at 31/60/13 has 8,192 blocks, each with nine batches and 139 transfers of 500 bytes, without payment keys. A day has 105.5 volumes.

| GB a day | Generated | 0.2.0, [from four minutes](figures-under-faults.md#a-days-disk) |
|---|---|---|
| Orderer | 4.67 | 4.9 |
| Holder | 5.41: packs 3.19, proofs 2.22 | 5.9 |
| Executor | 13.3: chain 4.67, results 7.08, ids 1.59 | 27.0, with changes to the register that it would later delete |
| Its index | 13.2: entries 11.72, and 1.52 in the database | 15 |

Attestations add about 0.2, by their layout. Real certificates can be larger than the generated ones, in which all holders acknowledge the same batches.
The index's rows by member and by account would make an indexer's database 5.5 TB after ten years. Tiny volumes cannot show what that costs at a start.

## A day's repair

**The target of 20 minutes is missed.** Earlier estimates assumed batches of 17 kB. A mean day has 7.8 million of 7.7 kB, so a holder must rebuild 6,500 a second.

| A holder that has lost two true-size volumes | Batches a second | A day |
|---|---|---|
| With 21 idle peers, and no load | 3,300 | 39 minutes |
| The same, deriving only its own piece, with 40 idle peers | 2,100 to 3,200 | no better |
| With all 104 nodes and 15,000 transfers a second, at a load of 160 | under 800: no volume was finished in 100 s | over 2.5 hours |

In the first run the collector's thread took 10.7 s in 25 s, rebuilding 19 s on two threads, and the machine's thread 7.7 s.
The wrong guess was that hashing limited it. Interpolating one piece and borrowing a neighbour's path cut the rebuilding to 12.5 s, and left the collector at 10 s and the rate as it was.
That design is the commit "Derive a repaired piece without coding its batch again", which the next reverts.

Two things remain to try. Each of the 66,000 pieces a second is parsed with its path, and lives until its whole request is done, so answers could stay packed. And on a crowded machine, peers' waits for a processor
probably look like a full link, which shrinks the `LinkBudget` to one request.

Twenty liars could also cut the allowed rate to a tenth, by claiming to repair. A holder that repairs volumes now believes such claims only while its own machine is crowded. No repair among liars was timed on real processes.
