# One history store, and one pace

## The problem

Five scrubbers and two start checks each had their own loop, stored place and pace. Two of them read files, with nearly the same code and different gaps: only the holders' read the files' ends first, and only it
ignored what it had found in a file that was replaced meanwhile. Manifests and pruning would have had to teach each of them. Nothing bounded their sum on a crowded machine, and filing did not yield at all.

## Decisions

**One scrubber reads files, and one the database.** A layer gives the `FileScrubber` its `ClosedFiles`: the names, and a test that a file is its own. `inspect` reads through the same list.
The `DatabaseScrubber` reads every row after a start, and then repeats the layer's `Check`s of checksums, pieces or blocks. Their stored places keep their formats, so a node can still go back a release.

**Packs got no rows in the `FileCatalogue`.** The plan was one list on disk. But a holder that jumps over ten years would write 770,000 rows in one step, where its ranges take a few bytes, and both forms
would have to be read for ever anyway. So there are two forms behind the one list. `VolumeCatalogue` therefore did not shrink.

**Attestations are still filed.** The plan was to drop them after eight days. No peer has them, and nothing may go by age alone, so `ClosedAttestations` and `SetAsideRows` stay.

**A file is deleted by raising its kind's floor,** which is one synced row. The files below it are removed afterwards, and again at each start, so no crash leaves half a deletion.
Taking them off the list was the plan, but five readers take an unlisted file for one that has no rows. They stay listed, and read as lost. Orderers and executors raise floors. Holders [delete their proof files in another way](manifests.md#options).

**One pace.** On a crowded machine every slice of scrubbing, plain filing or filling gaps earns a rest: 1 s for 16 MiB, where a row counts 256 bytes and a file that is read whole an eighth of its length, or nine times as long as the slice took. All of a node's work shares the rests. Filing takes none [while it has a backlog](bugs/B3160-filing-fell-behind-on-a-crowded-machine.md).
A slice waits only for those that were earned before it asked, so none starves. Owed pieces, lost disks and damaged files do not use the pace. Packing keeps its own, which must finish a volume before the next.

**The scrubber skims.** `Disk.skim` has RocksDB test rows against their checksums without copying them or filling the cache. These are the medians of three passes, in ms of one thread's CPU time, against scans of 16 rows:

| Rows | Scan | Skim |
|---|--:|--:|
| A million of 60 bytes | 589 | 217 |
| 100,000 of 1.3 kB | 219 | 144 |
| 4,000 of 64 kB | 242 | 225 |

## Repair after a short outage

The drill's holders made 53,000 requests and moved 2.1 GB for 25,000 pieces. The first guess was that the restarts' own gaps were fetched badly. They were not: with prompt peers they cost 1.02 times their bytes.
Two other things were dear. An overloaded holder goes on missing a few pieces, and fetched each block's few at once, from twenty peers. And late answers were hedged after 200 ms, although nobody waits for a gap.

- Once every gap is being filled, new ones gather for 1 s, or 4 s on a crowded machine.
- Gaps are hedged after 1 s. Owed pieces and lost disks keep 200 ms.
- The wait of up to 30 s for a crowded machine now counts towards the half minute in which the gaps are to be filled. It used to come on top, which made a holder ready after 66 s.

These are 60 simulated holders with five dispersers, one run for each cell. "Late" answers take 200 ms more on average, exponentially distributed.

| Before, and after | Requests | Bytes, as a multiple of the least | `ready` after, s: mean (last) |
|---|---|---|---|
| Thirty are each down for 10 s, crowded, with late answers. 7,500 pieces | 4,599; **2,506** | 1.91; **1.04** | 41 (43); **35 (35)** |
| Five miss a fifth of their pieces for 55 s, crowded, with late answers. 1,340 pieces | 9,696; **1,138** | 2.05; **1.03** | |
| The same, not crowded, with prompt answers. 2,733 pieces | 8,259; **4,361** | 1.01; 1.00 | |

The first row's requests and bytes are the later hedge's gain alone, and the third row is the gathering's alone. The 35 s are the old promises, which no repair can shorten.

A disperser could keep the pieces that it failed to deliver, and a holder would then fetch a twentieth of the bytes. That was not built: it needs a new message, and helps only while members use the dispersers.
A holder still verifies a block's whole certificate on its loop when it lacks one of its pieces, which took 6 to 9 ms a second under faults.

## What failed

The merged scrubber at first did not rest between passes, as the orderers' never had. `PacksTest.theSoundPartsOfDamagedPacksRepairEachOther` then found its damage while the pieces were still in the database, and fetched none.
The holders' rest of ten seconds came back, for every layer. The shifted timing also exposed [B2990](bugs/B2990-a-holder-asked-itself-for-a-damaged-piece.md), and [a test that passed by luck](replaced-tests.md#a-block-that-became-final-during-a-restart).

## A start on an old ledger

An executor listed all its files of attestations before it started, which is now a background task. The generator writes none, so that gain was not timed.

One run of `scripts/measure-age years` had 30,000 volumes, on four cores of a machine at a load of 45 to 90. It was cut short, and gives no ratio to a young ledger. An orderer was ready after 12 s, and a holder worked after 11 s.
**An executor worked after 17 s, and was ready only after 78 s.** Its log shows that it spent 61 s on the checkpoint files that it lacked, where a young one spent 2 s. The generator writes none of those, and 234 were due.
The `CheckpointKeeper` asks its peers for each in turn before the node is ready, and forgets at every restart that nobody has them. A real ledger pays that for every period whose checkpoint no executor has. It has [since been fixed](archivers.md).
